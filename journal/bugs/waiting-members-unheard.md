# Former members resumed an old group while the present ones waited within reach

**How it showed.** A cluster was recovered from n1, and n4 and n5 replaced n2 and n3. After a power cut all five machines came
back, n1 with an empty folder. n2 and n3 resumed the old groups, n4 and n5 joined them, and trunk went back on every node.
A removed node and a restored folder did the same on trust, after `trust-disks` had been turned off.

**Cause.** Only the catalog's leader [called such nodes](old-majority-resumes.md), and after a power cut there is none.
The present members asked n1 for its report, which told n1 nothing of them.

**Fix.** A member that has no leader keeps calling its peers. A node's report names those callers, unless their plans are
earlier than its own, and a poll asks them too. A start on trust waits for such a call if some voter has not reported a log.

**Cost.** Two calls a second to each peer while a member has no leader. Under `trust-disks`, a majority resumes 3 s later if
a voter is absent. A new call, and a new field in a report.

**Test.** `TestFormerMembersHearOfAMemberThatWaitsForTheirPeer` in `internal/cluster/etcdgroup/former_test.go`;
`TestARemovedMemberAndARestoredFolderHearOfTheMemberThatWaits` in `test/operations/trust_test.go`.
