# Long reads: reading ahead, and a herd of clones

The figures are from `scripts/cold` at `adf96029`, on a quiet machine, with a gateway of four cores. Each is the range of three runs, which
alternated with runs of the same build without read-ahead and without turns.

## Reading ahead

A full clone read 1 MiB at a time, so a bucket 25 ms away gave it 33 MB/s at best.

| 671 MB from the bucket | Time | Rate |
|---|---|---|
| One read at a time | 20.1 to 20.6 s | 33 MB/s |
| **A window that doubles when the consumer waits** | 1.39 to 1.45 s | 463 to 483 MB/s |
| One plain download over the same link | | 988 to 1,182 MB/s |

That is 41 to 49% of the link, against an aim of half, and includes the trips that a cold gateway needs to plan.

That link is the loopback, at about 8 Gbit/s. With it capped at 1 Gbit/s by `tc`, a clone of 420 MB got 87 to 89% of a plain download's rate, in three runs on a busy machine.

A profile showed the sender hashing and writing in series, and a quarter of the gateway's CPU filling its disk cache. We guessed that one of these was the limit, and neither is.
These ran later, in turn, on a quiet machine whose link carried 930 to 1,140 MB/s. What the limit is was not found.

| 671 MB from the bucket | Runs | Time | Gateway's CPU |
|---|---|---|---|
| As it is, which was 37 to 44% of the link | 6 | 1.58 to 1.68 s | 2.8 to 3.0 s |
| With `--cache-disk 0` | 3 | 1.55 to 1.71 s | 2.0 to 2.1 s |
| Hashing each 512 KiB on a second core while it is sent (`967cc6ab`, since removed) | 6 | 1.46 to 1.65 s | 2.8 to 3.2 s |

To prefetch into the block cache would hold no memory of its own. It was not built, because that cache may turn away a block which has
never been used. So a stream owns its runs, from a pool of 192 MiB, and loses any that it leaves for five seconds. Backups had a fixed window
of their own, which this replaced.

**A link's checksum** still takes one reading of the whole prefix after each merge, now with the same read-ahead. It cannot be stored with a pack
or carried on from an earlier one: a Git pack begins with its count of objects, so each prefix is hashed from a different first block.

## A herd

Of 1,000 depth-1 clones at once, 309 were refused, having waited a minute for one of 512 permits. Two more faults lay behind that one.
A clone that had once waited for the bucket kept that queue's permit to its end. And a credential's streamed clones, which are all those
over SSH, could take every one of its streams from its pushes.

A keep-alive cannot go into the middle of a packet, so a fetch now asks for its permit as soon as its plan looks long. A streamed request
beyond its credential's first 768 still waits in silence, since it has not been read.

Once none was refused, 512 senders that were always ready to run kept pushes waiting in Go's scheduler.

| 1,000 clones of 47 MB | All done in | Pushes beside them: p50 | p99 |
|---|---|---|---|
| No turns | 15.6 to 16.9 s | 96 to 164 ms | 2.9 to 9.5 s |
| **Turns of 1 MiB on half of the cores, which lapse after 3 ms** | 32 to 34 s | 4 ms | 12 to 85 ms |

So the herd takes twice as long, and pushes hardly notice. A first attempt held a permit only around the SHA-1 of each block, which needs no
lease. But each 32 KiB then waits for a thread to wake, and on a crowded machine that herd had not ended after three minutes, against 94 s with turns.
