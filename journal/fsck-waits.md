# What fsck waited for

With `--bucket-direct` on a busy machine, `fsck` checked under 100 refs a second, and the fault checker gave up on it.

We ran `coppice dev --nodes 3 --grace 2s --bucket-direct` on a replicated SeaweedFS, behind a proxy that adds 100 ms to
each GET. `faultcheck load` filled it with 2,000 to 3,000 refs, and went on at `--rate 100` during `coppice fsck`. The
machine's load average was 35 to 100, on 32 cores.

Dumps of goroutines showed 125 of 128 refs in the queue for a core, and both cores waiting for the bucket. A check takes
half of a node's cores, which was two. Each pack was read back past the cache, 128 refs at a time, and then read **again** by
its proof, which held a core meanwhile. Besides, trunk's packs were read back one after another while every ref waited, and
a borrower waited for the lock on trunk's proof even if its own part was done.

| | Refs a second |
|---|---|
| Before | 5.5 and 5.6; not done in 60 and 40 s |
| A line's packs side by side, no lock for what is proved, and the read back warms the gateway's cache (`cbffcff`) | 464, 35 and 51 |
| The same, but the check keeps the last 64 MiB itself (`9cd6b71`) | 550 and 542; done in under 6 s |

The gateway's cache looked like the answer in the run whose repository had 44 MiB, and failed in those with over 60. The likely reason is
that a full cache turns away what has been read only once; the dumps showed proofs missing the packs just read. A queue of the check's own has no
such opinion, and pushes nothing out of the cache. What bounds the check now is 128 reads of the bucket at once.

That queue was later found to lose trunk's packs, and [became a cache of what is used](fault-checker.md#what-a-whole-deck-found-once-limits-were-tiny).
That did not cure the slowness that it was made for, so we measured whether to keep it. With a trunk in one pack of 9 MiB, 1,000 branches,
25 ms a read and 4 cores, the queue took 3,022 reads and 13.5 s, and the cache 1,021 reads and 0.8 s (one run each). It stays.

We did not try giving up the core during a read. That would also help with packs of over 8 MiB, which are still read
twice, but would keep the second read of every small one.

On nine pack nodes with 180,000 idle branches (`coppice bench populate --commits`), the check went from 31 s to 13 s, in one
run each. Its profile is now flat; the largest part, a fifth, is the three calls that verify each pack's copies.
