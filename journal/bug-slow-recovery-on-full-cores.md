# On full cores, an aged cluster of five replicas is not healthy within 30 s of a large fault

**This is open.** The fault checker's `five-replicas` has not passed on 8 cores, nor has `twenty-four`. [The runs](../docs/faults.md#the-latest-runs) show no loss.

**How it shows.** The checker's load alone keeps 75 to 80% of 8 cores busy, and adds about 20 refs and 55 packs a second. Recovery needs work in
proportion to that age, from what is left. One cluster was kept for half an hour under that load, and changed builds as it went. Each build is named by the commit in which its changes landed.

| Age | Build | Fault | Healthy after |
|---|---|---|---|
| 270 s | 451d6e5 | five nodes join five, with crashes | 20 s |
| 590 s, 720 s | f1262b6 | one disk is wiped | 17 s, 29 s |
| 770 s | f1262b6 | five join five | 48 s |
| 1,410 s, 1,490 s | with less work in the index, but [queues that raced](bug-queues-race-for-good.md) | one disk is wiped; five join five | 55 s; 68 s |

**What was fixed on the way.** [Joins](bug-join-waits-for-frozen-member.md), [the index](bug-index-reread-for-every-peer.md),
[racing queues](bug-queues-race-for-good.md), [batches](bug-batch-spends-one-allowance.md), [listings](bug-push-walks-the-listing.md),
[write leases](bug-health-waits-for-idle-leases.md), [expiry](bug-expiry-waits-for-the-shard-scan.md), [bad copies](bug-bad-copy-waits-for-a-scan.md), [`fsck`](bug-fsck-rebuilds-every-copy.md),
[pushes that copy](bug-push-that-copies-crawls.md),
[shared searches](bug-full-shared-search-ignores-filters.md) and [the copying of packs](bug-rebuild-one-call-a-pack.md).
Then came [pages of the index](bug-index-one-call-a-partition.md), [its busy sets](bug-busy-sets-merged-again.md), [packs that came twice](bug-rebuild-fetches-packs-again.md),
[a rebuild's scans](bug-rebuild-scans-for-one-write.md), [elections](bug-busy-leaders-taken-for-silent.md), [a wiped node's first calls](bug-wiped-node-never-hears-its-peers.md),
and the searches of [a push](bug-push-reads-shared-lines-in-turn.md) and [a fetch](bug-shared-search-reads-in-turn.md). `three` now passes.

**What is left.** After five nodes join five with crashes, the cores are full and a round trip takes 60 to 130 ms. Three things then go on side by side. In the last run the
first took 32 s, and the others were over after 27 s.

- The node that crashed takes 11 s to rejoin its groups. Only then do members move to spread the load, and a shard that needs two moves makes them in turn, in 7 to 14 s each.
  To put those moves off would end the wait. But a cluster that had said that it was healthy would then stop being so by itself, so that was not done.
  The controller begins each move with a change of the catalog of its own, which under this load puts 2 s between one shard and the next.
- The redundancy check needs about three passes, since slow writes keep a few slots pending. Each pass reads all of a shard's records, however few its slots.
- The index takes a fifth to a quarter of the nodes' time. Each new node compares its partitions with nine peers in turn, and so does each old one,
  [for the sake of views](bug-view-after-a-join.md). Old nodes send what they give up to all five owners.

These were seen too.

- Repair after a removal copies one pack to a call, and swaps each record twice. Repairs have taken up to 65 s of the 90 that are allowed.
- On full cores, a fetch of an id that does not exist can still outlast a client that waits for 60 s.
- `bucket` got through all its faults at 39388b1, and no [`fsck`](bug-fsck-reads-too-far-ahead.md) took over 21 s. Its reading back is slow, since by then nearly every pack is in
  the bucket. With cores to spare, 64 clients that asked for ids which do not exist waited for 35 s each, mostly while searches rested, and some for over 60 s.
  That build [read past its filters](bug-search-reads-ahead-past-its-filters.md). On full cores, a mirror of its 18,733 refs took 251 s. It was silent for the first 30 s,
  while it read their records, which with tiny limits is three at a time. The checker's Git gives up after 60 s of silence.
- Small lines move to the bucket at about four a second on full cores, and fall idle at about twenty. [The rest stay on the nodes](bug-bulk-waits-behind-small-moves.md).

**Test.** `make faults SEED=1 ONLY=five-replicas`, which takes 13 minutes to get there.
