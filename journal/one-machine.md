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

## Kept, but not measured apart

Large blobs are inflated into a reused window, which was 12% of all bytes allocated. Client connections skip TCP keep-alives
and multipath. Neither showed above the noise.

## What the benchmarks found

- A clone that landed changes through the queue lost its base from its view, because the rebased commits were noted as its
  own. At 6,000 landings a minute, 47% were advertised nothing that the generator's clones had. Now none are.
- After many refs were pushed at once, each hint sorted its user's whole view, and the backlog took a core for minutes.
