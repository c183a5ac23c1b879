# Slow readers' leases kept their shard slow

**Found by** `make faults SEED=2 ONLY=disasters-six`, by the rule `mended`, once [doomed pushes](doomed-pushes-search-every-unlisted-ref.md) no longer hid it.

**How it showed.** After a recovery, a plain read took 1.1 s on average for minutes, and a mend ran out of its 270 s while it read one record after another.

**Cause,** from the nodes' stacks. About 220 fetches of commits that no longer existed were each searching some hundred lines. With a grace period of 2 s each was a slow reader, and wrote a note for every slot twice a second.
Of 5,600 swaps that the shards had in hand, 5,300 were those notes. That made every reader slow, so the load outlasted its cause. Each reader also scanned all the others' notes as often.
With the default grace period, a reader is slow only after 30 s, and renews every 150 s.

**Fix.** A node writes a note once for all its readers who would say the same, and has at most 128 under way at a shard. A reader scans the leases only if its own history has been dropped.

**What failed.** A bound of 32 let one reader's lease lapse on slow shards (`TestALeaseOverManySlotsNeverLapsesThoughTheShardsAreSlow`). One bound for all shards would let a dead shard take every place.

**Test.** `TestSlowReadersTogetherPutABoundedLoadOnAShard`.
