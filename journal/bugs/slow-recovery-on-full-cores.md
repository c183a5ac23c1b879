# On full cores, an aged cluster of 24 nodes is not healthy within 30 s of a large fault

**This is open.** The fault checker's `twenty-four` has not passed on 8 cores. `five-replicas` failed in the same way, and has now passed once. [The runs](../../docs/faults.md#the-latest-runs) show no loss.
[Those for 0.6](../fault-runs-for-0.6.md) reached neither.

**How it shows.** The checker's load alone keeps 75 to 80% of 8 cores busy, and adds about 20 refs and 55 packs a second. Recovery needs work in
proportion to that age, from what is left. One cluster was kept for half an hour under that load, and changed builds as it went. Each build is named by the commit in which its changes landed.

| Age | Build | Fault | Healthy after |
|---|---|---|---|
| 270 s | 451d6e5 | five nodes join five, with crashes | 20 s |
| 590 s, 720 s | f1262b6 | one disk is wiped | 17 s, 29 s |
| 770 s | f1262b6 | five join five | 48 s |
| 1,410 s, 1,490 s | with less work in the index, but [queues that raced](queues-race-for-good.md) | one disk is wiped; five join five | 55 s; 68 s |

**What was fixed on the way.** [Joins](join-waits-for-frozen-member.md), [the index](index-reread-for-every-peer.md),
[racing queues](queues-race-for-good.md), [batches](batch-spends-one-allowance.md), [listings](push-walks-the-listing.md),
[write leases](health-waits-for-idle-leases.md), [expiry](expiry-waits-for-the-shard-scan.md), [bad copies](bad-copy-waits-for-a-scan.md), [`fsck`](fsck-rebuilds-every-copy.md),
[pushes that copy](push-that-copies-crawls.md),
[shared searches](full-shared-search-ignores-filters.md) and [the copying of packs](rebuild-one-call-a-pack.md).
Then came [pages of the index](index-one-call-a-partition.md), [its busy sets](busy-sets-merged-again.md), [packs that came twice](rebuild-fetches-packs-again.md),
[a rebuild's scans](rebuild-scans-for-one-write.md), [elections](busy-leaders-taken-for-silent.md), [a wiped node's first calls](wiped-node-never-hears-its-peers.md),
and the searches of [a push](push-reads-shared-lines-in-turn.md) and [a fetch](shared-search-reads-in-turn.md). `three` now passes.

For `five-replicas` there followed [moves that began in turn](moves-begin-in-turn.md), [admissions](admission-outlasts-its-leader.md),
[cold databases](cold-database-read-by-the-page.md), [needless history](brief-scans-hold-history.md), [passes of the redundancy check](pass-reads-every-slot.md),
[anti-entropy's share of the cores](anti-entropy-takes-every-core.md), the [sorting](view-sorted-for-every-answer.md) and [polling](incomplete-view-polled.md) of views,
and [repair beside a rebuild](repair-crowds-out-a-rebuild.md). The canaries in a push's advertisement were measured too, and take 0.15% of the nodes' time.
It passed once [a rebuild's calls no longer waited for its disk](rebuild-waits-in-turn.md). For `twenty-four` there followed [the handing on of index entries](drain-waits-for-a-clean-round.md).

**Since [the census](../census.md).** A start no longer reads the records, a join begins no redundancy check, and the index sends only the sets that differ.
In the next run of `twenty-four`, at 4ba6083, each of three zones was wiped and back within 9 s. But after five minutes the load alone filled its cores,
on a busy host. A start then took 11 to 26 s, and the catalog's lead changed every few seconds. The run failed after ten minutes, in `wrong-clock`.

We profiled that load on 12 nodes, at two thirds of its rate. The nodes took 2.9 cores after one minute and 3.4 after five, and the checker and its Git 1.5 more. Each action cost
about 75 calls between nodes. Maintenance took about 2%, and no task stood out. So what is left is the cost of ordinary requests, and not that of recovery.

At 577b5bb6, on a host whose other cores were full, the load of `twenty-four` took 90% of its 8 cores. Its nodes served 13,000 calls a second, of which 7,600
were reads of shards and their terms. The run failed after seven minutes, in `majority`. Each slow call also polls for a new leader, which takes about 5% of a full node.

**Since [the calls were halved](../many-nodes-few-cores.md).** These runs had 8 cores of a host whose other 24 were overloaded. Only the last was `make faults` itself.

| Build | Got as far as | What failed |
|---|---|---|
| About 6e10f738 | `former-member`, after 10 minutes | A wiped node was ready after 33 s, since each new connection took seconds. Nothing else was violated. Handshakes now have longer. |
| About 17e6ae92 | `forbid`, after 14 minutes, where it was stopped | No wait ran out. But 96 pushes got no answer during `resize`, most of them while `fsck` ran. Replies then took 0.2 to 0.7 s, and one leader's syncs over 1 s. |
| 2f76263a | `wrong-node`, after 10 minutes. Other work also filled the disk for the first 8 | `progress` and `gentle`. Nothing was lost, and no answer was wrong. |

In that last run the checker would not send pushes, since each node had its limit of 364 actions under way. But only about 150 requests in all were at the nodes. The rest waited
inside the checker. We suspect the lock of its graph of objects, which it takes for every link of every pack.

`six-machines` failed likewise at 2f76263a, after 14 minutes, while reads and pushes took 0.1 to 0.2 s. Its nodes also failed 89 pushes during `resize`, most as overloaded.
With a checker whose readers take no lock, it played 32 faults in 12 minutes without either, though on a quieter host.

**Since then,** some failures that looked like these proved to be [slow spells of the host's disk](../stretching-timeouts.md). Two in `five-replicas`, at edc81c8f, were mostly not.

*After a blackout, nodes were ready in 32 to 36 s,* and with no load in 6. They waited for the census, which one shard built three times, as its leader changed.
In [a script that does the same](../../test/bugs/blackout-under-load-leaves-nodes-unready.sh), nearly every call for a page waited for the census's lock, so we took it for a convoy.
But with one goroutine answering them all, restarts took 29, 38 and 39 s, against 18, 32 and 40 in turn without, on a cluster that kept growing. That was dropped.
The work itself seems to get too small a share of a busy node. Next, keep a census with the member that began it, or keep it on disk.

*The last backup runs out of time.* The checker gives a round that is under way 90 s after it has read everything back, and kills each step at doubling times. In `three`, at 2e550fa6,
one began its restore 29 s into those, and took 38 s over it. `fsck` had the last 22. Nothing hung, so only a quicker restore or an `fsck` that resumes would pass.

Two more came once timeouts stretched. In `bucket`, at a8ddbf28, a cut-off node left 1 s after its 90 s. The host's disk was slow for about the first 35.
In `three`, at f49b31f3, no push failed in the resize. But 30 s after a resize with crashes, which followed a blackout, one shard was still being indexed again, with under a tenth of the cores idle.
Its indexer then failed with "a node is too far behind", as after an earlier blackout. It [outran the index](indexer-outruns-the-index.md).

What is left, in the order to try it:

- That backlog in the checker. Its proxy also reads every node's sockets for each new connection during a partition.
- Each migration of slots has every gateway scan its whole listing again. A join makes eight in turn, and those scans then took about a sixth of the nodes' time.
- Writes to the index are now the most common call, at about 1,500 a second.
- No run has reached `resize-crash` since. With two fifths of the load, a young cluster passed it and eight other large faults in time.

The configurations with tiny limits have another cost. An extent there is 4 KiB, so one block of 64 KiB takes up to 16 reads, where production takes two or three.
Their nodes serve 5,000 to 15,000 reads of packs a second. A full load no longer fits on 8 cores beside even a light one: `one-zone` failed so, and passed alone.

**What was left before the census.**

- A wiped node is ready only once it has every pack, and the checker's cluster gains about 50 packs and 2 MB a second. In `five-replicas`, two nodes that were wiped at once
  took 18 and 19 s for 66,000 packs each. An older cluster takes longer.
- Five nodes that join five, with crashes, were last healthy after 20 s. Members move only once the node that crashed has rejoined its groups, and a shard that needs two moves makes them in turn.
  To put those moves off would end the wait. But a cluster that had said that it was healthy would then stop being so by itself, so that was not done.
- Meanwhile the index takes a fifth of the nodes' time, for about 17 s. Each new node compares its partitions with nine peers in turn, and so does each old one,
  [for the sake of views](view-after-a-join.md). Old nodes send what they give up to all five owners.
- `twenty-four` has once got as far as that fault, after 17 minutes and 22,000 refs. Three nodes join, and a whole zone crashes three times. The nodes that crashed were ready after 20 to 30 s.
  At 30 s three members had moved, all 27 nodes still said that they were rebuilding, and no slot had been shown to have enough copies.
  On the way came [landings](landings-in-doubt-on-full-cores.md), [searches](search-reads-ahead-past-its-filters.md) and [`fsck`](fsck-of-a-wide-cluster-waits.md).
- Its load alone keeps 87% of the cores busy, and no one task stands out in a profile. The steps of a like recovery were logged, when a zone that had been given up as dead came back.
  Every node says that it is rebuilding for as long as the redundancy check lasts, because each keeps taking entries as a fallback replica. So that is a symptom.

  | Step | Over after |
  |---|---|
  | Every node answers one ping, and knows of the check | 4 s |
  | The watermarks are raised | 10 s |
  | Every shard's slots are struck off. A pass takes 4 to 14 s, and ends in a change of the catalog that competes with the other shards' | 32 s |
  | Every node has compared its part of the index | 34 s |
  | The last member has moved | 47 s |
  | Every node has handed on its misplaced entries | 64 s |

  Only the last step has been changed, and no run has reached the join since. The others still add up to over 30 s.
- The latest run failed earlier, on a host that was short of memory. Three swaps in a rolling restart got no answer in time, and ended as "unknown".
  Then `fsck` took 84 s of 90 for one repository, and gave up on the next when a shard's leader fell behind. It does not try such a read again.

These were seen too.

- Repair after a removal copies one pack to a call, and swaps each record twice. Repairs have taken up to 65 s of the 90 that are allowed.
- On full cores, a fetch of an id that does not exist can still outlast a client that waits for 60 s.
- `bucket` passed at 39388b1, and no [`fsck`](fsck-reads-too-far-ahead.md) took over 21 s. Its reading back is slow, since by then nearly every pack is in
  the bucket. With cores to spare, 64 clients that asked for ids which do not exist waited for 35 s each, mostly while searches rested, and some for over 60 s.
  That build [read past its filters](search-reads-ahead-past-its-filters.md). On full cores, a mirror of its 18,733 refs took 251 s. It was silent for the first 30 s,
  while it read their records, which with tiny limits is three at a time. The checker's Git gives up after 60 s of silence.
- Small lines move to the bucket at about four a second on full cores, and fall idle at about twenty. [The rest stay on the nodes](bulk-waits-behind-small-moves.md).

**Test.** `make faults SEED=1 ONLY=twenty-four`. `TestAfterAJoinNoOwnerIsSentTheSetsThatItHas` in `internal/store/index` showed one of the causes, and now passes.
