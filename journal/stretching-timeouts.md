# Timeouts that stretch

**The problem.** "Slow" became "dead" after a fixed time: 1 s for a quorum, 3 s for a commit, 4 s for a call. Once every step took longer than that, a cluster that could still
do a good part of its load did almost none, and told its clients of an outage. We knew from [a burst on full cores](bugs/overload-passes-for-dead-shards.md), and from two fault runs.

**A wrong guess: full cores.** The fault runs' failures had long been put down to those. This time we sampled the run's eight cores, and timed a sync of the host's disk four times a second.

| Run | What failed | Cores idle | Slowest sync of the host in each 2 s |
|---|---|---|---|
| `three`, f975a647, while it worked | | 15 to 50% | mostly under 0.02 s |
| The same, at 508 s | `progress`: no ref could be created for 30 s, with no node harmed | mostly 70 to 80% | 0.14 to 0.31 s |
| `nine`, edc81c8f, at 88 s | `recovery`: pushes ended as unknown for 30 s | 53 to 77% | mostly 0.12 to 0.25 s |

Each spell began as the hypervisor took over a fifth of the cores' time, and lasted about 45 s. In the second, the nodes wrote under 10 MB/s. A node's disk is an image on that disk, so its syncs took up to 1.2 s.
A commit waits for several in turn, and so always missed its 3 s. A new group took 9 s to settle on a leader, and leaders tried to hand over eight times in 20 s.

**The options.** The counts are of the quiet token's pushes in that burst, in one run each.

| | Failed as if shards were down | Missed in all | Median push |
|---|---|---|---|
| Fixed timeouts | 135 | | |
| [Fewer permits](narrowing-permits.md) | 0 to 3 | 1 to 107 | about 1 s |
| Timeouts that stretch with the queueing of replies | 0 | 40 | 9 s |
| and with disks, at their expiry, and for permits too | 0 | 34 | 15 s |

Fewer permits serve the quiet better, but refused thousands of pushes in an ordinary resize, and cannot help a slow disk. Longer timeouts for all would slow every failover.
So timeouts stretch, up to sixfold, by what the median peer's replies show. The queue inside the cluster cannot grow with them, since permits bound it.

**What we missed at first.** In the next slow spell pushes went on, but hardly a change landed for 30 s. A merge queue that takes 10 s over a batch counts as stalled, so gateways
turned to others, and soon eight queues raced for two branches. That timeout stretches too, and so do those of calls for packs.

**When sixfold is not enough.** With other work on its core as well, the burst still failed 20 pushes in one run, and 5 in another. So a stretch now takes 10 s to fade, and
the shared scans of a listing stretch. A call that runs out of time while replies queue for 40 ms and its shard's members answer is told as overload. With three busy loops on that core none then failed, but the median push took 22 s.

**Why at expiry.** A stall of the disks is seen only after it has begun, and the calls that it catches began before that.

**What does not stretch.** The wait for a shard whose members are mostly dead, or have been silent for 1.5 s, itself stretched: at a fixed 1.5 s, starved nodes passed for silent, and pushes were told to fetch first. Hedges, which only try something else. The 5 s within which a node must have heard from a shard.
The 50 ms after which an overloaded node refuses.

**What is left.** A node with fewer than two answering peers measures no strain. etcd gives up on a proposal after about 5.6 s, and the swap is then sent again.
A swap that outlasts even the stretched time still ends as "unknown". In that last run nodes also called themselves not ready for a while, since their probes do not stretch.
