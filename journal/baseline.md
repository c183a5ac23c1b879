# The baseline

Commit `4a63461`, tagged `baseline`, is the first at which every scenario with stock Git passes on a real
cluster. Nothing in it has been tuned. Later versions are measured against it.

**Set-up.** One otherwise idle virtual machine with 32 AMD EPYC cores runs the generator and the server.
Coppice is three nodes, so every push is stored three times. Stock Git 2.39.5 keeps one copy, behind
`git http-backend`, with fsync and fsck on and gc off. Runs alternate, three of each; the table gives the
median, and the range in brackets. They are short: 10 to 12 s after a warm-up. CPU is that of all server
processes, divided by the pushes, so it includes background work and the fetch of trunk that starts each
branch. No push was missed and no answer was wrong.

| | Pushes/s | p50 ms | p99 ms | CPU ms per push |
|---|---|---|---|---|
| **400 branches, 100 pushes/s** | | | | |
| stock Git | | 116 (106-123) | 146 (136-160) | 96 (90-103) |
| Coppice | | 8.1 (8.0-8.8) | 16 (16-22) | 14.3 (14.3-15.5) |
| **400 branches, 64 clients without pause** | | | | |
| stock Git | 258 (238-273) | 245 (233-270) | 395 (372-415) | 108 (101-112) |
| Coppice | 2,829 (2,659-2,870) | 21 (21-21) | 42 (40-89) | 6.6 (6.5-7.2) |
| **10,000 branches, 128 clients without pause** | | | | |
| stock Git | 59 (58-61) | 2,142 (2,142-2,185) | 3,065 (2,916-3,095) | 499 (496-515) |
| Coppice | 3,047 (2,335-3,224) | 34 (34-36) | 158 (142-372) | 6.4 (6.0-7.2) |
| **10,000 branches and users, 3,000 pushes/s** | | | | |
| Coppice, two runs | | 19.0, 19.7 | 43, 61 | 6.3, 6.3 |

The last row's third run ended before its load began, and its error was not kept. A later run of this commit
ended at the same point, when it refused one of the pushes that make the idle branches.

The four groups, in order; put `SERVER='bench stock'` in front for stock Git:

    scripts/bench small --warmup 4s --duration 12s
    scripts/bench small-peak --warmup 4s --duration 12s
    scripts/bench peak --users 400 --clients 128 --trunk 60 --warmup 6s --duration 10s
    scripts/bench latency --warmup 8s --duration 12s

## What it says

- Per CPU-second the baseline does 16 times the pushes of stock Git in a small repository, and 78 times at
  10,000 branches, where stock Git's advertisement is 835 KB and ours under 1 KB. Stock Git's refs were
  loose, as they are with gc off; packing them would narrow that gap.
- It misses its own targets: 6.3 ms of CPU per push against 2.5, and a p50 of 19 ms at 3,000 pushes/s
  against 10.
- At a light load a push costs over twice what it does at saturation.
- The disk grew by about 150 KB a push over these short runs, where three copies of the mean pack are 85 KB.

To measure a later version against this one, build it elsewhere and set `COPPICE` to that binary.

## Stock Git's advertisement

An earlier trial of Git 2.39.5 alone gave an advertisement of 32 KB with 400 branches, 8.5 MB with 100,000, and 255 MB with 3 million.
With those hidden by `receive.hideRefs` it was 3 KB, but a push still cost 4.6 s of CPU.
