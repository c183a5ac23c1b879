# Where a push's CPU goes on one machine

**Problem.** The baseline spent about 6 ms of CPU on a push, against an aim of 2.5. The parts, measured alone, had
added up to 1.2.

**Profile.** `scripts/profile` merges all nodes' profiles. At 3,000 pushes/s on 32 EPYC cores, at `90fda56` with eight
cores a node, these shares overlap:

| | Share |
|---|---|
| System calls (writes to sockets 7%) | 25% |
| Pebble's flushes and compactions | 11% |
| Inflating and hashing the pack | 11% |
| Allocating (about 790 KB a push) | 9% |
| The scheduler | 6% |
| Proving closure and building our pack | 6% |
| Applying in etcd | 2% |
| Marking, in the collector | 2% |

Much is paid per wake-up and per fsync, and shared by whatever is waiting. So a push costs 9 ms at 500 a second,
7 at 1,000 and 4.2 at saturation.

## Cores for each node

Three processes that each believe they have 32 cores spin looking for work. One run each, with `coppice bench --users 3000
--fetches 0 --trunk 400` and `--rate 3000`, then `--clients 256`:

| Each node has | CPU at 3,000/s | p50 | Peak | CPU at peak |
|---|---|---|---|---|
| 32 cores (on a crowded host) | 6.4 ms | overloaded | 3,459 | 5.6 ms |
| 32, `GOGC=400` | 5.4 | 17 ms | 3,689 | 5.3 |
| 8 | 5.1 | 15 | 3,654 | 4.7 |
| 8, `GOGC=400` | 5.0 | 15 | 2,736 | 6.1 |
| 5 | 4.2 | 25 | 3,516 | 3.8 |
| 8, data in memory | 5.1 | 7 | 5,564 | 3.9 |

`coppice dev` now gives each node an equal share, with one share left for clients. It gives at least four: on eight cores,
two a node lowered the peak from 1,598 to 1,338. The collector was a wrong guess; a larger heap bought nothing. The last row
shows that the disk, not the CPU, sets the peak and the median here.

## Huge pages: removed

With transparent huge pages set to `always`, an 8-core machine went from 4.0 to 3.2 ms a push, twice. So we had the node
ask for them on its own heap. In turn on 32 cores (`scripts/bench peak --users 3000 --warmup 5s --duration 10s`, a crowded
host), it took 4.39, 4.00 and 4.09 ms with them and 4.27, 4.52 and 4.40 without; on 8 cores the order was the reverse.
That is no clear gain, and asking lets the kernel stall a page fault to compact memory. The code is at `45836de`.
Operators may try the system setting.

Tried again later, they saved 4 to 11% (see below). But a first touch of a huge page, timed in a loop on a virtual machine whose
host takes free memory back, took **21 ms** at the median and 32 at worst, against 0.2 ms once the host had supplied it. That
would be a push's whole wait, so they stay out.

## The second profile

The first had lumped together things that could be avoided. Following each large entry to its callers found these:

| Share | Cause | Now |
|---|---|---|
| 20% | Pebble wrote each pack twice, and read all of it for any block | [segments](segments.md): 8% |
| 9% | Each blob over 8 KiB was inflated a second time, to be cached for the next push. Reusing a window, below, had caused that. | Only what is at hand is cached. The rest costs the same later, if it is wanted at all. |
| 3% | Adler-32, a byte at a step | [eight at a step](inflate.md) |
| 3% | Deflating the ends of topic branches' delta chains, as shortcuts | only shared lines' |

On 32 EPYC cores at `fac66e6`, in turn, on a host that was crowded until the last round
(`scripts/bench peak --users 3000 --warmup 5s --duration 10s`; the variants were local changes):

| At saturation | CPU per push, ms | Pushes/s |
|---|---|---|
| as it is | 3.35, 3.09, 2.82 | 5,108, 5,100, 6,273 |
| pushes built at [homes](homes.md), even on three nodes | 3.05, 2.85, 2.85 | 5,716, 6,055, 6,176 |
| huge pages | 2.98, 2.76, 2.70 | 5,133, 6,033, 6,557 |
| profile-guided compilation | 2.99, 3.30, 2.93 | 5,745, 4,089, 6,108 |
| six cores a node, not eight | 2.94, 2.66, 2.74 | 4,726, 5,252, 5,242 |

None was kept. What is left is spread thin: 14% to inflate and hash, 12% for calls between nodes, 10% to prove and encode, 9% to
allocate, 5% to find the bases of deltas, 4% each to write and to read segments.

Two more came to nothing, on a busy machine. A cache of small packs' indexes and trees (`babb7cf`) cut the reads of a push from
3.5 to 3.0, since an edited file's chain still needs their blobs. Growing each connection's stack at once, while it is shallow,
cost as much as it saved, or so it seemed: see [wake-ups](wake-ups.md).

## Overlapping the pack's write

A push waits for its check (1 ms), for its pack's fsync (2.5 ms) and for its swap (4 ms), in turn. A stored pack has the ids of its
objects, so it cannot be written before they are hashed. To overlap the two, the bytes as they were sent would be written first,
and the index kept somewhere that needs no further fsync. Before changing the format for that we measured the most that it could gain:
the push waits for a one-byte pack that is sent before the check, and not for its own. To bound an overlap with the swap, it waits
for no pack at all, which no safe design could match. Both are switches in `cd1b957`.

| `scripts/bench latency --users 3000 --warmup 5s --duration 10s` | p50, ms | p99, ms | CPU per push, ms |
|---|---|---|---|
| in turn (`1f109ef`) | 20.8, 11.1, 12.2 | 63, 27, 30 | 3.77, 3.90, 3.93 |
| with the check | 19.2, 9.6, 8.8 | 105, 21, 22 | 3.93, 4.13, 4.13 |
| with the swap | 9.7, 10.7, 8.3 | 28, 29, 19 | 3.86, 3.83, 3.92 |
| a second log entry after 1 ms, not 8 | 13.9, 16.2, 9.8 | 32, 40, 25 | 3.95, 3.98, 4.04 |
| etcd's database committed every 500 ms, not 100 | 10.9, 10.0, 9.4 | 25, 24, 21 | 3.94, 3.97, 3.97 |

The host was crowded, and the waits follow it more than they follow the design: one of etcd's fsyncs took from 0.7 to 2.0 ms. In the
last round the lower four rows had 0.71 to 0.79, and compare best. Overlapping the check gains about the millisecond that the check
takes, and costs 5% more CPU for its second message. It would also store what pushers resend, and what is refused. Overlapping the
swap gains little more, and would have records name packs that may not exist (I2). **Neither was kept.** Nor were the other two:
more log entries mean more fsyncs, and etcd's commits are only ten a second.

## Kept, but not measured apart

Large blobs are inflated into a reused window, which was 12% of all bytes allocated. Client connections skip TCP keep-alives
and multipath. Neither showed above the noise.

## What the benchmarks found

- A clone that landed changes through the queue lost its base from its view, because the rebased commits were noted as its
  own. At 6,000 landings a minute, 47% were advertised nothing that the generator's clones had. Now none are.
- After many refs were pushed at once, each hint sorted its user's whole view, and the backlog took a core for minutes.
