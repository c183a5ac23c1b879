# A queue with checks

**Problem.** Anyone could land a syntax error on trunk. The aim was 400 landings a minute at under 1.5 runs each, with checks of 60 s,
2% of changes failing and 1% of runs flaking, and a branch that moves only to the very commit that passed.

## Scheduling

An earlier simulation had ruled out two ways. To make each candidate on all those ahead lands 46 a minute, since each failure wastes every run behind it.
To test each alone and then do that takes 2.0 runs, and falls to about 100 a minute once runs flake. Each alone, and then every twentieth, held.

That left the size of a batch. A fixed 20 makes a lone change wait for a timer, and suits one rate and one length of check. Here a link has as many changes as
the chain has links, which gives 20 at the target and 1 when idle, with no setting. `schedule_test.go` simulates the real function for 30 minutes:

| Changes a minute | Besides 2% failing | Landings a minute | Runs each | Median wait | Good changes dropped |
|---|---|---|---|---|---|
| 420 | 1% flaky | 403 | 1.08 | 121 s | 1.0% |
| 420 | 1% flaky, checks of 30 to 90 s | 413 | 1.08 | 103 s | 1.0% |
| 420 | 5% flaky, checks of 30 to 90 s | 393 | 1.13 | 104 s | 4.7% |
| 420 | 1% flaky, 0.1% fail only together | 426, with a backlog from the warm-up | 1.05 | 123 s | 1.1% |
| 420 | 1% flaky, 0.5% fail only together | **186** | 2.66 | 786 s and growing | 1.0% |
| 1,200 | 1% flaky | 1,160 | 1.06 | 121 s | 1.0% |
| 10 | 1% flaky | 9.8 | 1.32 | 125 s | 1.0% |

Each change that fails only together costs the chain one check's time, so one in 200 caps it near 200 a minute. To do better the queue would have to
know which changes are independent. A failed batch is not bisected, which would hold up the chain for more rounds. Its changes are tested alone on the new tip, beside a new chain.

**A flake drops a good change.** A second run of each failure would save those, for 0.03 runs more. It would also double the wait of every author whose change is
really broken, and a CI that can tell a flake can retry before it reports. So there is none. The first version had a trap: a change pushed again became the same commit, which had already failed, and
which CI would not test twice. Making it a copy was not enough, since two copies of one second are equal too.

## On a cluster

`scripts/bench checks` sends 430 changes a minute to three nodes, and tests them with stock Git and go-github. Each figure is one run, on a machine that was busy with other work,
and in a repository of a few thousand small files. The rate is bounded by what is sent, so it is no peak.

| A minute takes | Landed | Dropped | Landings a minute | Runs each | Median and worst wait, in minutes |
|---|---|---|---|---|---|
| 60 s | 3,761 | 109 | 416 | 1.07 | 2.1, 2.1 |
| 6 s, on four cores | 6,250 | 200 | 418 | 1.07 | 2.4, 3.2 |

In real time the nodes used 0.56 cores together, which is 100 ms for each change. That was not profiled. The likely cause is that each round reads everything again.

## Under faults

These are `faultcheck run --fleet --tiny --rate 10`, with folders in memory, on a busy machine. The configuration `fleet` itself has yet to be run.

| Nodes; faults | Result |
|---|---|
| 3; 7 | Passed. 685 changes landed, and 84 were dropped. |
| 6; 9 | `checked` and `delivered` held for 2,112 changes. **`repair` did not:** fsck kept waiting for copies, before bb1f063f. |
| 6; 9 | **`checked` failed, by a fault of the checker.** Every change had ended, but its CI tried for ever to report on a candidate that had been given up and reclaimed. |
| 6; 4 of those | Passed, once that CI stopped with the last change. 415 landed, and 38 were dropped. |

## What is stored

| Option | Why not |
|---|---|
| One record for the queue | 800 changes wait at the target. That is over 400 KB, rewritten several times a second, and a transaction may have 512. |
| The first candidate as the only copy of a change | It saves a ref. But a reviewer could not fetch what was pushed, and a copy of a copy is found on the branch only by its patch. |
| The pushed commits under `refs/queue/` too | A simple CI would test them, for one more run each. |
| Mark a batch as landing, and then swap the branch | A paused node could land a change after its withdrawal was acknowledged. |
| End every change in the branch's own swap | A transaction has 64 steps, and a swap may land 1,500 changes. |

So each change has a record, the chain is derived from those, and one small head joins the branch's swap. None of these other options was built.

**The first bound collapsed under load.** Each push counted the queue's records. With time twelve times as fast on four busy cores, those scans filled the shard's leader, so rounds slowed,
the queue grew, and the scans grew with it: 464 of 2,900 changes had landed after nine checks' time. A push now reads the sixteenth of the queue that shares its commit's first digit.
A round also loads a batch's changes side by side, and makes up to eight links where it made one. The three were not measured apart.

The queue polls, every 50 to 500 ms, and reads all its records and their statuses each time. The feed could wake it, but statuses lie on every shard,
and a consumer there would look at every plain push.

**Left as it is.** A queue stands still while any shard is down, since its refs and statuses hash to all of them.
A status is read just before the swap and not within it, so a pass that is taken back in that instant still lands.
