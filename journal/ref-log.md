# Log a move with the swap that makes it

The archive has since moved from hints to packs: see [log-archive.md](log-archive.md).

## Problem

The first ref log queued each move on its gateway, and wrote the queue to hints every 100 ms. Three runs each way
said that this cost 5% of a push's CPU and 36% of its p99, and we blamed the bursts. It had faults that need no
measuring, too. A crash lost the last entries, and a move whose outcome was unknown was never logged. And with many
gateways a burst holds two or three moves, each for other nodes, so that batching saves nothing: up to three calls a push.

## The wrong guess

**The 36% did not repeat.** In six runs each way on a machine of its own, the first log's p99 was 2.5% above that of no
log, by medians, while runs of the very same thing ranged from 54 to 82 ms, and to 245 when the host was crowded. In four
pairs side by side it was between 13% below and 5% above. Three runs of 20 s cannot see 5% in a p99, and we had read
noise. We found no sign that the bursts hurt. The design changed for its other faults.

## Options

- **Longer bursts.** Fewer calls, but more to lose, and a log that lags its ref. Not built.
- **Write the entry beside the push's other hints.** Those leave before the swap, so refused moves would be logged; and
  in a large cluster it goes to other nodes than they do. Not built.
- **Have each shard's steward copy etcd's history.** Exact, and off the push's path. But every record is read again
  with its predecessor, the steward needs a cursor, and an outage of over three minutes leaves a hole. Not built.
- **Carry the latest moves in the record.** The swap is a replicated write that is made anyway, and it is the commit
  point, so the log is exact. It adds about 25 bytes a move to a record, for up to 16 moves. A branch that is deleted
  before it has that many is archived by the sweep, in a batch. Chosen, in `560be18`; `1665698` has the first log.

A push drops the trail only if the copy that it started has finished by the time of its swap, and otherwise leaves that
to the next. Moves without a pack are too quick for it ever to have, which is why the move after 32 waits.

## Measured

`SERVER='dev --grace 5s' scripts/bench ref-log`, and the same with `RETENTION=0s`. The short grace puts the sweep's
archiving inside the run.

**In turn**, on 8 cores of a machine that ran nothing else, with the generator; 800 pushes/s keeps them about 80% busy.
The host was crowded for the first two rounds.

| Log | CPU per push, ms | Median | p99, ms | Median |
|---|---|---|---|---|
| first, off | 6.99, 6.77, 7.01, 6.99, 6.94, 7.04 | 6.99 | 245, 82, 78, 54, 55, 63 | 70 |
| first, on | 6.74, 6.83, 6.97, 6.65, 6.99, 6.83 | 6.83 | 147, 71, 73, 50, 88, 68 | 72 |
| trails, off | 6.56, 6.67, 6.93, 6.88, 6.47, 6.49 | 6.62 | 76, 57, 65, 78, 52, 46 | 61 |
| trails, on | 6.50, 6.60, 6.90, 7.02, 6.53, 6.72 | 6.66 | 102, 80, 66, 67, 60, 49 | 66 |

**Side by side**, two clusters at once on the same 10 cores and disk of a busy machine, so that both meet the same noise
(`--rate 300 --users 500 --warmup 10s --duration 50s`; trails at `4729c42`). This sees what a log adds to its own cluster's
path and queues. What it takes of the cores and the disk falls on both, and shows only in the CPU. Each is on/off:

| Log | CPU per push, ms | p99, ms |
|---|---|---|
| first | 8.91/8.65, 8.16/8.14, 8.45/8.34, 7.80/7.78 | 46.9/48.3, 84.4/97.0, 43.8/42.9, 201/191 |
| trails | 7.62/7.57, 7.53/7.50, 7.96/7.85, 7.39/7.22, 7.78/7.69, 7.87/7.81 | 38.8/36.2, 33.5/34.8, 28.8/30.0, 83.6/78.7, 27.4/28.8, 36.6/31.8 |

**With room to spare.** The runs in turn put the p99 8.6% higher, but on cores that were 80% busy, where it swings by half. So we
repeated them on all 32 cores, for longer (`--rate 1000 --warmup 10s --duration 45s`), after the changes below. The last two
rows are `scripts/bench watched` and its own control. Most of the slowest runs were those whose cores waited longest for the host.

| | CPU per push, ms | Median | p99, ms | Median |
|---|---|---|---|---|
| off | 6.49, 6.19, 6.45, 6.17, 6.08, 6.04, 6.46, 7.05, 6.49, 6.87 | 6.46 | 26.9, 24.3, 24.8, 31.8, 24.1, 20.5, 26.6, 32.1, 25.6, 37.7 | 26.1 |
| on | 6.62, 6.19, 6.51, 6.55, 6.00, 6.25, 6.98, 6.60, 6.91, 6.79 | 6.58 | 27.1, 23.6, 26.3, 25.8, 22.9, 26.3, 37.3, 30.9, 42.1, 38.8 | 26.7 |
| off | 6.26, 6.45, 6.27, 6.47, 6.39, 6.42, 6.55, 6.48, 6.38, 6.70 | 6.44 | 23.9, 24.3, 23.6, 25.3, 27.4, 27.4, 30.9, 27.4, 29.4, 48.3 | 27.4 |
| on, and watched | 6.36, 6.60, 6.68, 6.46, 6.76, 6.72, 6.37, 6.39, 6.76, 6.85 | 6.64 | 25.8, 24.1, 25.6, 25.8, 27.4, 23.6, 26.9, 30.3, 52.4, 35.2 | 26.4 |

**Calls.** On 12 nodes, 9,000 pushes made 28,145 and 27,596 calls to write hints with the log, and 27,544 and 27,599
without (`coppice_rpc_calls_total`; `--rate 300 --users 300 --trunk 0 --warmup 0s --duration 30s`). That is under a tenth
of a call for each push.

## What the fault checker found

It holds each ref's log against what the clients were told, and two logs in 45,000 pushes were wrong.

- **One had a creation before the deletion that it followed.** A move is timed before its swap, and an absent key can
  recur, so a whole life of the ref can fit between a creation's time and its swap. No clock can order that. A trail now
  names its life, and lives are sorted by their ends, which a deleter times only after it has seen the ref exist.
- **One lacked an entry.** Its trail was archived on two nodes, in a fault that wipes one of them and freezes the other.
  The wiped one compared its hints with the third alone and thought that enough, and by our reading a later wipe took the
  last copy. A test shows the first half of that. A node now asks an absent owner again, and waits for it before it is ready.
- **On 24 nodes, reads in the middle of that fault had holes,** since a read of hints makes do with whoever answers. A read
  of a log now fails instead, and a node that has just started counts for none until it has heard from every owner.

## A log is not a hint

Later, one life of one ref vanished in a run of 40,000 pushes (`make faults SEED=201 ONLY=nine`), and the same command then passed.
Nothing was logged about it. We worked out who owned the ref's shelf at each step of that run, and one story fits:

1. The sweep archived the trail on the first two owners, n12 and n4. The copy for n10 waited in the writer's memory, to ride with a
   later call. n4 was one of the shard's members, and was killed within a second of when the hold fell due.
2. n12 was removed, and was gone 8 s later. Removal waited for packs and groups but not for hints, which were handed over a shelf
   and an fsync at a time. Its successor fetched as slowly, and could rest for up to a minute between rounds.
3. n4 was wiped 10 s after that, with `status` healthy.

We had put something irreplaceable in a store whose every shortcut was excused by "a hint can be rebuilt". Reading it again
with that in mind gave five more ways to lose or hide an entry. Stand-ins could make a quorum within one zone. A writer with an old catalog
could count a node that was on its way out. A new owner never asked leaving nodes, nor, if many joined at once, the old owners. A corrupt
table was cut out of Pebble without a word to the hints. And the sweep of expired sets could delete one just as it was added to.

| Option | |
|---|---|
| Make the archive packs, named by a record | Repair, draining and `fsck` would cover it for nothing. But every deleted ref would keep a record for the retention, in etcd, which is what cannot fit. Not built. |
| Compare shelves every few seconds | A digest reads the whole shelf, and blind merges cannot keep one up to date. Not built. |
| Wait for all three owners | One slow disk would hold up every 32nd push to a ref. Not built. |
| Send to all three, wait for two owners, and let removal and `status` wait for the copying | Chosen. It adds one call for each archived trail or batch. |

`internal/store/index/logs_test.go` has a test for each way but the last, whose window is microseconds.

The first version of this had a fault of its own, found by reading. A node answered "not mine" for a whole call, and a stand-in's spare copies
ride with the logs that it does own. So in a cluster of more nodes than replicas, no large batch could be archived while a node was down.
The answer now names the shelves. `churn_test.go` draws joins, removals and wipes at random, and writes while a node is down.

## Left

Entries of the first log are not read, and expire by themselves. An idle ref's trail stays in its record after the
retention, though no reader is shown it.

A leaving node that is silent for 10 s is no longer asked for its logs. If a majority of the old nodes are being removed, and lose power
before they have handed them over, reads lack those entries until they return. Their packs keep them from being forgotten meanwhile, unless
the cluster has `--bucket-direct`.

Once an owner has been replaced as dead, its successor trusts whichever other owner answers. If the second is down as well, and
the third had missed a write, a read comes back short, and does not fail, until one of the two returns.
