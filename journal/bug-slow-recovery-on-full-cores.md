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
[shared searches](bug-full-shared-search-ignores-filters.md) and [the copying of packs](bug-rebuild-one-call-a-pack.md). With all of those, `five-replicas` and `three` have been run only beside other tests that saturated their disk, and failed.

**What is left to try.**

- Repair after a removal copies one pack to a call, and swaps each record twice. At 900 s a removal took 55 s of the 90 that are allowed.
- Anti-entropy fetches one partition to a call, 16 in turn. So its time goes by the round trip: beside a node with a round trip of 0.4 to 0.8 s a wiped node
  was ready after 20 s, and beside one of 0.9 to 1.8 s after 28 s. Both indexes were small, and neither node was stuck.
- A fetch of an id that does not exist often outlasts a client that waits for 60 s, since with tiny limits a search reads three records to a call.
- A node that has been removed often waits out its 23 s for some request to end.

**Test.** `make faults SEED=1 ONLY=five-replicas`. It takes 13 minutes or more to get there, and asserts speed, so CI has no test that is marked.
