# What a shard stores, and how it is read

## One table, not a key per slot

The plan was a key for each slot, holding its owner and floors. But a batch of reads or swaps would then look up
twice as many keys, and workers raise the floors of all 1,024 slots as often as once a second. The whole table is
about 6 KB, so it is one key: a log entry compares its revision once for all its swaps, and a reader finds that revision
in etcd's index and keeps the decoded table. The price is that a raise makes the swaps then in flight plan again.

## Repeated creates

"Absent" is the one version that recurs, so a create that is sent twice, or delivered late, can bring back a deleted
ref. I built a guard for it in the shard (4a2760d): each deletion rewrote a key of its slot, a create carried a
revision from before its first try, and the leader walked that key's history. The ledger had meanwhile closed the same
hole with one more comparison, on a hold that it writes anyway. Mine cost a write per deletion, and went in ad06742.

## Reading etcd's log ourselves

Three things need "the changes since revision r": a gateway's copy of a small repository's listing, a move that is
catching up, and a watcher. From its source, etcd's own watch reads the whole backlog in one go under a lock that every
write takes, so one consumer back from a two-minute absence would stop a busy shard. Values are stored in revision order,
so we read 512 revisions at a time from a snapshot instead, and writes know nothing of it.

That uses internal interfaces, and it bit twice. A range read can return what was just committed twice, from the
database and from a cached buffer; the test with rival movers caught it as a repeated event. And holding two read
transactions can deadlock with defragmentation, found by reading; a member now turns readers away while it does that.

## What the tests and the first large runs found

- A crowd's first pushes under a new directory all race for its marker. The 129th was refused as "too many writers",
  which stopped the first attempt to create a million branches. A writer now waits out a full queue at its gateway.
- Gateways left a leader that was only 50 ms slower than a follower, and each swap so abandoned is "unknown". They
  now leave at once only for a new leader. The fault checker's unknown outcomes with no fault led here, but I did not
  prove that this was their cause.
- `coppice recover` can lose a shard's last revisions, and then hand out their versions again, while gateways still
  cache records by version. A recovery now raises every slot's generation.
- Six deliberate breaks (a leader that confirms itself; no comparison of the table; no last read of the log before a
  flip; no comparison of the move; a watch that ignores moves; no new generation) each fail a test. The fourth passed
  the random tests, and needed one of its own.

## Memory

`coppice bench populate --branches 3000000` into one shard of three nodes with every role, on a very busy machine
with no memory limit. These branches have no packs, so their records are the smallest possible.

| Branches | Database | Live heap | of which index | of which Raft's log | Peak RSS, followers / leader |
|---|---|---|---|---|---|
| 1 million | 233 MiB | 617 MB | 180 MB | 315 MB | 1.3 / 1.5 GiB |
| 3 million | 734 MiB | 1,540 MB | 590 MB | 823 MB | 3.3 / 3.7 GiB |

I had expected the index to dominate. It was the 20,000 log entries kept for followers that fall behind, since group
commit makes an entry a hundred swaps or more. It is 5,000 now.

A compaction reads every key: its pass over the index alone was half of all CPU in a profile of that cluster, and it
ran every 90 s. It now waits until the database has grown by a third.

With both changes (69fb9a1), 3 million branches peaked at 2.8 GiB on the followers and 3.2 GiB on the leader, and at
3.4 GiB after a whole listing and a move. That is too near 4 GiB for branches with packs: use three shards or more.

## Failover and moves

All on a machine with a load of 100 on 32 cores, so the times are upper bounds.

- A leader cut off at 3,000 pushes/s, this layer alone, six runs: no call failed, and the longest waits were 350, 420,
  436, 478, 512 and 676 ms (`go test -run - -bench CutOff -benchtime 9000x -cpu 16 ./internal/store/refstore/shards/replica`).
- Three nodes joining a shard of 3 million branches: each move of 128 slots took 35 to 65 s, and paused them for 7 to
  21 ms. Of 25,947 pushes in one such run none missed; of 8,115 in another one did, and I did not keep the reason.
- A whole listing of 3 million refs did not end in 60 s. Its pages have since grown fourfold; that is not measured.
- Beside 500 writers racing one key in the same process, bystanders' p99 went from 21 to 85 ms in one run, and from 159
  to 185 in another (`-bench Bystanders`). The racers take one place in the log, but nothing here limits their CPU.

A leader whose links are slow is never replaced by Raft, and the fault checker saw 88% of pushes through healthy nodes
fail for it. Such a leader now falls silent if the others are eight times quicker without it. At first it did so once in
30 s at most, and was elected again and slowed again within that: 1,257 writes went unanswered. With 5 s, 28 did
(`faultcheck run --nodes 5 --replicas 5 --seed 24 --faults slow-network --duration 1m`). Waits of 3 s remain usual there.
