# One flipped bit in etcd's own part of a database ends a running node's process (open)

**How it showed.** A bit was flipped in the name of one of bbolt's buckets, under a running member. etcd panicked at its next commit.
A flip in its list of removed members did the same at the next change of membership. With a bit flipped in the name of any bucket, a
member that was started again served every write.

**Cause.** etcd reads these itself, beneath [the checksums](flipped-ref-name.md), and panics in goroutines of its own.

**Why it is open.** Three fixes were tried.

| Attempt | Outcome |
|---|---|
| A hook in etcd's logger distrusts the member, and holds the goroutine for ever in place of the panic. | The goroutine holds the database's locks. The member could not be stopped, so its node hung in place of restarting. |
| Each commit first makes again any bucket that it cannot find. | The test passed. But a bit flipped in the header of the same page still ended the process, and every page has a header. An only voter would also go on writing to an empty bucket. |
| Every read and write that passes our wrappers, and the hook before each commit, recovers from a panic and distrusts the member. | Of 45 single flips in the root page, 2 ended the process, against 9 before. Both were in the page's header, and fail in bbolt's own commit. It was not kept: the member goes on for a moment with a write skipped or a range read as empty, so a crash might become a wrong answer. |

No fix within the process can be whole: a page that is [its own child](flipped-page-crashes-node.md) overflows the stack, which Go
cannot recover from. A crash is the safe end, short of checksums in bbolt or a process for each member.

**Test.** `TestADamagedNameOfABucketStopsARunningMemberAndNotItsProcess` in `internal/cluster/etcdgroup`, which is expected to fail.
