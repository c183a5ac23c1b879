# Pack nodes, a bucket, or both

**Problem.** A bucket is the cheap and familiar home for 600 GB of history. The question is whether pack nodes are
worth having in front of it.

| | push p50 ms | push p99 ms | fetch p99 ms | CPU ms a push | bucket requests a push |
|---|---|---|---|---|---|
| pack nodes alone | 5.9 | 12.5 | 5.9 | 9.7 | 0 |
| pack nodes in front of a bucket | 8.5 | 30 | 16 | 13.4 | 0.13 puts, 0.34 gets, 0.15 lists |
| a bucket alone | 48 | 152 | 80 | 20.9 | 0.93 puts, 3.0 gets, 0.15 lists |

One 30-second run each, at commit b66870b: 300 pushes/s from 2,000 users, each followed by a fetch, with a grace period
of 10 s. CPU is that of all servers, fetches and SeaweedFS included, at a load too light to share any work. Three
nodes, the generator and SeaweedFS (three volume servers, two copies, fsync on) shared one otherwise idle 8-core
virtual machine and its disk. So the last row, which took 6.2 cores, includes waiting for a core, and a cloud bucket
would cost more time and none of our CPU. No push failed in any run.

    COPPICE_LONG=1 go test -v -run LongTiers ./test/scenarios

**Chosen:** pack nodes always take the push. With `--bucket`, workers move merged and aged packs there, which took a
seventh of the puts even with so short a grace period.

**Removed since:** the last row, `--bucket-direct`, which commit 644e086 still has. It acknowledged a push on the bucket's
word alone. To be safe against a bucket that lies, each push would have had to read its pack back as well, in a mode that was
already eight to twelve times slower than pack nodes alone and that nothing in the interface needs.

The lists are a fixed cost, of one for each slot in each survey, and not a cost of pushes.

**Checksums** were at first outside the object, and are now inside it: see [distrusting-the-bucket.md](distrusting-the-bucket.md).
A stored pack is not a Git pack, so `--bucket-links` keeps a second copy of what clones download, for a day or two.
