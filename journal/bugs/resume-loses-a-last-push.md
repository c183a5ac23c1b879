# A resume on an old disk loses the last push (open, but no longer silent)

**Found by** a model testing from outside.

**How it showed.** The node that had the last acknowledged push returned after `coppice resume`, and overwrote it. `status` said healthy.

**Cause.** A follower learns of a commit a moment after the client does. Until then its disk looks like one whose last entry no one was told of, and [no node can tell](../forks.md#what-no-node-can-tell).

**Fix.** None for the loss. The member [sets its disk aside](../forks.md#writes-that-make-no-rival), and `status` names it and the refs. `resume` prints when the members last wrote.

**Cost.** Most resumes under load now leave a copy of the missing member's folder, and a warning that lasts until an operator deletes that. The push's packs are not kept, so it must be made again.

**Test.** `TestAWriteThatAJumpHasPassedOverIsSetAsideAndNamed` and `TestAMemberThatRanThroughAResumeSetsItsTailAside` in `internal/cluster/etcdgroup`, and `TestStatusNamesTheRefsOfADiskThatWasRolledBackOver` in `test/operations`.
`TestAResumeOnAnOldDiskKeepsTheLastWrite` shows the loss, and is expected to fail.
