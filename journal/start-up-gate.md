# The start-up gate

**Problem.** In trials before this project, an etcd member restarted from an old disk, while the only other
holder of a write was down, voted, and the write was lost. With the leader up, it panicked instead. A member
cannot tell from its own disk that it is old, so whatever we do must be done at every start, and be cheap.

The rule below for a group with no leader has since been replaced: see [gate-watermark.md](gate-watermark.md).

## With a leader

The leader commits a write without the member, and then the member may start. One thing remains: the leader
remembers how far the member had got, and never sends those entries again.

| Option | |
|---|---|
| Remove the member and add it as a learner | A whole copy at every restart, and a spell with two voters. Not built. |
| Move leadership at every start, which clears that memory | What the trials did. Requests in flight fail at each hand-over. |
| Compare the member's log with the leader's memory, and move only if it is short | **Chosen.** etcd does not export that memory, so one function reaches for it by reflection. |

An empty disk is only the shortest log, so it keeps its seat too. Three nodes, 100 pushes/s, kill -9, ten tries
each, on a shared 32-core machine at a load of 110, timed from the command to `/readyz`:

| Restart | Time | Leader changed |
|---|---|---|
| a follower, intact | 135-377 ms | 0 of 10 |
| a follower, empty: the hand-over path | 335-940 ms | 10 of 10 |
| all three | 0.7-2.1 s | |

Those were taken before readiness also waited for packs. With that, and 300,000 branches, at a load of 100, three
tries each: 6.8-8.4 s for a follower, 6.4-9.6 s for an empty one, and 12.5-15.4 s for all three. In the last, the
shard served after about 5 s; the rest was the scan for missing packs.

## Without one

Every voter must report, and exactly a quorum start. Nobody coordinates: a member starts if fewer than a quorum of
the others have started or have better logs. Waiting for all is the price. With one member absent and another
possibly rolled back, a write may be on no disk that answered, for three members or five.

## Damage

The log has checksums, and the database has none. So the gate reads every row, and a member serves only once a
digest of its data matches another's. etcd's own hash holds a lock that commits need, so ours reads by pages.
A disk is discarded in one place only: just after a quorum has committed without it.

## What went wrong

- **A poll that stopped early.** A loop over a growing set was tidied into a loop over its first length. A leader
  then found no heir, and a wiped member waited for ever. The crash test and the fault checker both caught it.
- **A lone member with data started by itself** when the other two were empty, and again each time that recovery
  stopped it. Now a quorum must have logs before any starts.
- **Two wiped former founders could found a second cluster,** since the third, no longer in the group, answered
  "empty". Found by reasoning. A node now also says whether it knows the group to have run.
- **Ready did not mean safe.** Wiping followers in quick succession, each time waiting for `/readyz`, lost a pack
  of trunk: the groups had caught up, but repair had not come round. A node now fetches its packs first.
- **The gate took a stopped member for a silent one.** In a crash loop behind a network that held its messages up, a member was
  admitted by a new leader that knew nothing of it, and took a fresh disk. By our reading of the logs, an acknowledgement from its last life then
  arrived: the next heartbeat told it to commit 25,869 entries of an empty log, and Raft panicked (`make faults SEED=402 ONLY=bucket`).
  Had the disk been old and not empty, it might have committed entries that no leader kept. Raft's messages do not say which life
  they are from, so the follower now believes a heartbeat only as far as it has acknowledged in this run and term. If it must
  refuse an append below what the leader says that it holds, it goes back to the gate, which moves the lead.
- **"Stuck" on a slow machine.** At a load of 100, members took over a second to answer, and `status` asked for an
  operator. It now looks again for four seconds.

`go test ./test/operations -run Crashes -seed N -rounds 30` kills random nodes under load, with old and empty
disks, on three and on five replicas. Seeds 2 to 5 lost no acknowledged push.

A virtual machine resumed with old *memory* passes no gate, until [a peer sends it there](bugs/old-memory-passes-no-gate.md).

## Finer points, as built

An old disk also brings back an old membership and an old catalog, so the rule goes by the latest of each that is reported.
A group that was growing also waits for the nodes that were to join it, and a member that leaves keeps a note of who stayed.

If every voter's disk is old, no node
can tell: that is how a backup is restored.
