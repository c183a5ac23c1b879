# Recovery under load

## The problem

A start read its database four times on one core: to inspect it, to build etcd's index, to build ours, and for a digest. With 300,000 branches on a busy machine, a restart was ready
after 4.2 s, and a blackout after 4.4. Repair gave way to nothing.

## What changed

| Cost | Change |
|---|---|
| etcd built an index that was thrown away | Its store sees an empty bucket, and the wrapper reads the real one. |
| The other three passes, and the audit of the packs' index | Each reads parts side by side. Our index is sorted once, and not built row by row. |
| The log was read once more, to look for a copy that was not there | The folder is looked at first. |
| The census was compared after the fence's wait of 1 s | It is compared meanwhile, and afterwards only from the last watermark on. |
| A new member got 21 packs to a call, and 2,000 a second on a busy machine | It is asked for 1,024 at a time. |
| Repair took every core of its sources | While clients wait, a node serves one step for each four cores, and rests twice as long after each. |
| A follower read every line for its tables as fast as it could | It reads 1,000 a second for each core while its shard takes writes. |

These were not timed one by one. **A start is still linear in the node's own data,** since a returning disk is never believed unchecked. It is only spread over the cores.

## Measured

`scripts/bench recovery` on 32 quiet cores, with three nodes, and 70% of the peak through two of them: 1,400 to 1,600 pushes a second, with five fetches each. Each figure is one run,
and no earlier version was run beside it. The build had the first three changes and the fifth, and bounded repair's steps with no rest.

| Seconds | 30,000 branches | A million |
|---|---|---|
| A restart: the member serves | | 1.8, 1.8 |
| It has its packs | | 2.4, 2.1 |
| The node is ready | 4.2, 5.1 | 4.5, 5.9 |
| A blackout: ready, and healthy | 5.3, 10.4 | 6.9, 9.4 |
| A join: healthy | 0.6 | 0.3 |
| A wipe: healthy | 27, with 22,586 commands missed | not within 80 |
| A removal: healthy | not within 15 | 114, with 200,633 missed, and a p99 of 2.3 s against 53 ms |

Readiness came 2.5 and 4.0 s after the member served, which fits its wait for callers' names. That wait has since gone.

**The wipe and the removal failed their aim, and the cause was not traced.** The p99 stayed high after both had ended. The run had two faults of its own: nodes shared their cores,
so one node's recovery took the others', and a restarted node took all 32 for its own. The script now pins them. The last two changes answer our guesses.
On a very busy one, with 60,000 branches and 60 pushes a second, neither event missed a command. The median second's p99 went from 58 ms to 106 in a wipe, and to 71 in a removal.

### With every change, and nodes on cores of their own

One run each, at 5e1bcfd6 or just before. Restarts and blackouts had 8 cores a node, on a host that withheld some, and the rest had 6.

| | 30,000 branches | A million |
|---|---|---|
| A restart is ready | 2.3 s, and 14,239 commands were missed, at a rate that was too near the peak | 2.9 s, with none missed |
| A blackout is healthy | 2.6 s | 8.2 s |
| The same with no load | 1.7 s | 3.1 to 4.0 s |
| A wipe, for its first 40 s | | None missed. Most seconds' p99 was 25 to 65 ms, against 39, and the worst 273. It was not yet ready. |
| A removal, for its first 40 s | | None missed. The p99 rose from 45 ms to 565, and was still rising. It had not ended. |

**The pace has a price.** In the fault run `three`, on full cores, a wiped node fetched 2,950 packs a second and took 34 s of its 30. Before the pace it fetched 4,700.
By arithmetic the rests explain that, since a step's length includes its wait for a core.

## Not built

- A mark on the disk, of the epoch before which it lacks nothing. A start would then compare only later packs, and an old disk would tell an old mark.
- Tables that are copied from another member. A wiped or new member builds its own, at about 165 µs a branch, and health waits for that.
- A way to tell a node's clients' wait on a node that has none of its own. Only its gate says so.

## A drain that waited for a scan

Found by reading. If a pack's second swap failed, it had enough copies, so its slot was struck off. Nothing came back to it until the next shard scan. Such a slot now stays due.
It is not known whether that was the drain which outlasted 95 s in a run of `nine`.
