# What the fixes since 065f5527 cost

The fixes add a read of each new pack by the indexer, a lock for each charge of memory, and a signature for each landed copy. So `scripts/bench latency` and `peak`
ran in turn on 065f5527 and on 6853b53c, three times each, with three nodes on one otherwise idle virtual machine of 32 cores. No answer was wrong.

| | 065f5527 | 6853b53c |
|---|---|---|
| `peak`: pushes a second | 3,471; 3,169; 3,604 | 3,494; 3,462; 2,605 |
| `peak`: the server's CPU for a push, in ms | 3.49; 3.28; 3.46 | 3.52; 3.73; 3.21 |
| `latency`: median, in ms | 769; 20; 247 | 176; 18; 231 |
| `latency`: pushes that missed | 6,160; 0; 778 | 2,114; 0; 0 |

The medians of `peak` differ by under 2%, and the runs of one commit by far more. That machine barely bears the 3,000 pushes a second of `latency` on either commit,
so those rows compare nothing.

On twelve nodes, a push with its ten fetches took 23.4, 21.6 and 21.8 ms of the servers' CPU at 065f5527, and 21.7, 20.4 and 22.8 at e5ea31e6:

    SERVER='dev --nodes 12' scripts/bench latency --users 2000 --rate 300 --fetches 10 --no-tags --warmup 10s --duration 25s

## At a056d716

The same runs again. None missed a request or had a wrong answer.

| | 065f5527 | a056d716 |
|---|---|---|
| `peak`: pushes a second | 3,278; 3,713; 3,742 | 3,399; 2,698; 3,806 |
| `peak`: the server's CPU for a push, in ms | 3.41; 3.08; 3.10 | 3.31; 3.12; 3.21 |
| Twelve nodes: CPU for a push with its ten fetches, in ms | 22.6; 20.8; 21.2 | 25.5; 26.4; 25.8 |

**Twelve nodes now take 22% more CPU,** which three hide. The median wait for a push rose from 7.3 to 7.6 ms. Counts point to one change: a fetch
that names an unlisted branch now syncs its hint to a quorum.

| For a push with its ten fetches | 065f5527 | a215e064 | a215e064, with that hint unsynced |
|---|---|---|---|
| Calls that write to the index | 17.2; 17.9; 17.6 | 21.8; 21.6; 21.7 | 17.7; 17.7; 16.0 |
| All calls between nodes | 42.7; 45.0; 44.6 | 48.1; 48.4; 47.1 | 44.1; 45.5; 42.0 |
| System calls that write | 204; 214; 221 | 243; 251; 239 | 214; 220; 206 |
| kB written to disk | 201; 208; 203 | 249; 279; 254 | 201; 214; 168 |
| Allocations | 7,933; 8,136; 8,103 | 8,267; 8,351; 8,301 | 8,314; 8,562; 8,348 |

So it accounts for the rise in calls and writes, and not for the 3% in allocations. These ran in turn on twelve nodes of a busy machine, with 400 users and 60 pushes a second.
They do not say how much of the CPU it takes. The hint stays synced, since Git prunes a branch whose hint is lost.

## At 4461b218

The same runs again. None missed a request or had a wrong answer.

| | 065f5527 | 4461b218 |
|---|---|---|
| `peak`: pushes a second | 4,421; 4,042; 4,007 | 3,003; 4,102; 4,150 |
| `peak`: the server's CPU for a push, in ms | 3.37; 3.07; 2.99 | 3.20; 3.23; 3.28 |
| Twelve nodes: CPU for a push with its ten fetches, in ms | 21.7; 21.4; 22.0 | 25.4; 25.6; 24.9 |

Twelve nodes take 17% more CPU, so the later fixes added nothing that shows. In each of the three comparisons, one run of the fixed program peaked about a quarter lower, and none of 065f5527 did. That is untraced.

## Allocations, at 046808fb

`TestTheCostOfAPushAndItsFetchesDoesNotRise` first allowed a push and five fetches 6,500 allocations and 1,250 KB, as the least of four short runs. It now allows 8,000 and 1,500, as the mean of
one long run. To see whether that is looser, we took both measures, three times on each program, on a busy machine.

| | 065f5527 | Now |
|---|---|---|
| Least of four: allocations | 5,142; 4,680; 4,455 | 4,129; 5,480; 5,405 |
| Least of four: KB | 904; 801; 909 | 797; 873; 786 |
| Mean: allocations | 6,069; 5,544; 5,551 | 6,881; 6,755; 6,674 |
| Mean: KB | 998; 1,016; 964 | 1,022; 1,012; 1,072 |
| A second mean, just after: allocations | 7,239; 7,090; 7,050 | 8,831; 7,662; 7,951 |

The first form still passes, with 1,000 to 2,400 allocations to spare. The present one has 1,100 to 1,300 and varies far less, so it stays. In KB they have 380 to 460, and 430 to 490.

The means differ by about 1,000. But one pair of profiles, over equal times, differs by only 440. These are its largest parts, of which the middle two are background work:

| Fix | Allocations |
|---|---|
| [Timeouts that stretch](stretching-timeouts.md), 9959da81, less the plain ones that they replaced | 370 |
| Counting temporary files as room, e76f2967 | 120 |
| Watching for packets that vanish, bdb21a50 | 120 |
| A fetch's [synced hint](named-refs.md) | 50 |

Other code allocated less. The rest of the gap between the means is untraced. A later profile had 730 more, mostly from the shard scan that comes every 30 s. That probably raised the second means, and the test usually ends before it.

## At 7bda1541

To trace that, `peak` alone ran seven times on each, beside `vmstat`.

| | 065f5527 | 7bda1541 |
|---|---|---|
| Pushes a second | 3,657; 3,717; 3,768; 3,783; 3,907; 3,251; 3,398 | 3,632; 3,619; 3,615; 3,535; 3,913; 3,801; 3,466 |
| The server's CPU for a push, in ms | 3.42; 3.01; 2.95; 3.02; 2.95; 3.05; 3.24 | 3.42; 3.12; 3.20; 3.16; 3.09; 3.13; 3.38 |

The low run did not recur, and the lowest was of 065f5527. On both, the disk's writes swung between about 380 and 750 MB/s within a run, while a quarter of the cores
or more were idle. So that machine's disk probably sets the peak. A push takes about 5% more CPU, and the mean advertisement grew from 1.2 to 1.6 KB.

## At fceb1992

The last comparison, of which [the manual](performance-at-3e603e48.md#the-push) has the main rows. `latency` and `peak` ran for 15 s after 5, so their figures do not compare with those above.

| | 065f5527 | fceb1992 |
|---|---|---|
| `latency`: median, in ms | 27.4; 10.3; 10.1 | 11.4; 9.8; 11.3 |
| Twelve nodes: p99 of a push, in ms | 14.9; 15.4; 14.6 | 16.0; 14.2; 15.9 |

By the medians, `peak` is 2% lower, which is within the spread, and twelve nodes take 18% more CPU. Nothing was tuned.

These rows of the manual, from runs of 8 s after 5, gave way to the new ones:

| `scripts/bench` | | `2f65cbc` | `81b7b8fd` | Aim |
|---|---|---|---|---|
| `latency --users 3000` | p99 at 3,000 a second, ms | 1,111, 689, 55 | 20, 61, 21 | |
| `peak --users 3000` | Pushes a second | 4,397, 3,373, 4,166 | 5,287, 4,521, 4,993 | |
| | p99, ms | 112, 217, 120 | 107, 101, 82 | |
| | CPU per push, ms | 3.74, 3.66, 3.54 | **2.89, 3.03, 2.91** | 2.0 |
