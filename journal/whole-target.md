# The whole target on 24 small machines

**Problem.** The aim is a push p99 under 100 ms at the whole target, on 24 machines of four cores. We took three trips off a push and four off
a fetch, and on one machine each change paid. This entry is what they did on separate machines. **They ended the misses, and did not bring the p99 near the aim.**

## Set-up

Each run founded a new cluster, with `--grace 30s --cache-memory 1024` in three zones, and made its branches just before the load. Each of six generators of eight cores ran:

    coppice bench URL... --rate 500 --users 7500 --fetches 5 --trunk 0 --queue 66.7 --json

The network is a tunnel that runs on the machines' own cores. It took 22 to 28 cores beside Coppice's 29 to 46, and a machine is full when about
two thirds of its time is counted as busy. We had four sets of machines, which differed in speed, so **compare figures only within a set**.
The builds' 100,000 tags are unlisted, so a default fetch now lists none of them. `644e086` lists 64.

## What we tried, in order

Waits are a push's, in ms. Each row is one run.

| Set | Build | Branches | Seconds | p50 | p99 | Calls a second | Note |
|---|---|---|---|---|---|---|---|
| A | `1d880fe`, no fetches | 3 million | 30 | 24 | 47 | 39,000 | |
| A | `1d880fe` | 3 million | 30 | 80 | 323 | 85,000 | before the work on trips |
| B | `b275aee` | 3 million | 30 | 153 | 618 | 105,000 | 3 pushes missed |
| B | the same, the leader confirming terms | 3 million | 30 | 149 | 624 | 96,000 | 1 missed |
| B | `fec3da0`, no peer ever slow | 600,000 | 25 | 38 | 156 | | |
| B | the same, the leader confirming terms | 600,000 | 25 | 40 | 155 | | |
| B | `493c806`, at most two peers slow | 600,000 | 25 | 39 | 161 | 65,000 | |
| B | the same, `GOMAXPROCS=3` | 600,000 | 25 | 45 | 168 | 66,000 | |
| B | `61cf2b6`, twice the collector's room | 600,000 | 25 | 41 | 211 | 65,000 | |
| B | the same, with 9 GiB of room | 600,000 | 25 | | about 500 | 68,000 | one generator's seconds |
| B | `ebd27d4` | 3 million | 130 | 45 | 350 | 67,000 | about 150 in its last seconds |

**The first judgement of health made things worse.** Full machines all pause now and then, so every node found about 11 of its 23 peers slow.
To avoid a branch's owner triples a request's calls, which made more peers slow. No test on one machine showed it. A cap of two cured that.

**The cap left a second loop.** On set C every peer ended up on probation, and the worst two changed with each round. Each of them was demoted for 4 s, so nearly all were,
and reads of views rose from 3,400 a second to between 7,500 and 10,300. Now a peer is slow among many outliers only if it lags twice as much as the next.
With that the reads were 3,600 again, and the p99 of a minute was 368 ms. The build before it had shown seconds of about 470 ms at that age.

**We guessed that the collector was the tail, and took it away to see.** That made the tail three times as long, and cost 30% more CPU. We take it that the
first touch of a page is dear on these machines. So a larger heap makes the first minute worse, and short runs undersell it. Collections do matter at
3 million branches. A mark took 500 to 700 ms every 8 s, over two thirds of the live objects were etcd's index, and a node allocated 150 MB a second.

## Before and after

Set C, alternating, with 40 s measured after 10. "After" is `9d6ae74`, which still had the second loop.

| | `644e086` | After |
|---|---|---|
| p50, ms | 147, 238, 183 | 95, 127, 103 |
| p99, ms | 559, a miss, 1,191 | 537, 630, 521 |
| Pushes missed, of 120,000 | 0, 9,457, 737 | 0, 0, 0 |
| Calls for a push and its fetches | 27.0, 26.6, 26.6 | 22.2, 22.4, 23.4 |
| Coppice's cores | 36.7, 36.3, 36.3 | 33.9, 33.5, 34.6 |
| Largest node, GiB | 1.2 to 1.3 | 2.1 to 2.2 |

Most misses of the second old run were one generator's timeouts, which may be its host's fault.

## Thirty minutes

One run of `bedbb9b` on set C, with both loops cured. **The p50 was 140 ms and the p99 808 ms, and 194 of 5,400,859 pushes missed.** No answer was wrong.
193 of those misses were fetches of trunk that come before a push, nearly all refused for overload, in bursts from the 18th minute to the 20th. In the other, a user's own branch was not advertised.
8,558 of 25 million fetches missed, and none of 11,931 landings. Near the end a push and its fetches made 22.7 calls, Coppice took 36.6 cores, and the largest node had 2.8 GiB.

| Minutes | 0-3 | 3-6 | 6-9 | 9-12 | 12-15 | 15-18 | 18-21 | 21-24 | 24-27 | 27-30 |
|---|---|---|---|---|---|---|---|---|---|---|
| Mean of each second's p99, ms, at one generator | 340 | 425 | 499 | 688 | 725 | 665 | 748 | 504 | 500 | 449 |

**The tail was higher at the end than at the start,** and we have not separated two causes. The hosts took CPU from the machines: 35% from one in the 13th minute, and
from 0 to 23% in the 20th. And the work grew: reads of packs doubled to 8,000 a second, and the index's expiry, which reads every entry, reached 3% of the CPU.

**An empty request is itself slow there.** During that run, `GET /healthz` from a generator took 3.4 ms at p50 and 73 ms at p99, or 7.0 and 88 ms on a new connection.
That includes its wait at a busy node. A push makes its own two requests and five more trips.

## More cores, sandboxes and tags

Set D was 24 machines of six cores. The last three rows are one cluster, with the monorepo of 500,000 files, and with the cure for the second loop in an early form.

| Load | Seconds | p50, ms | p99 | Coppice's cores |
|---|---|---|---|---|
| The whole target, `9d6ae74` | 70 | 48 | 171 | 39.1 |
| The whole target in the monorepo | 45 | 39 | 147 | 38.4 |
| The same, with 30 sparse starts and 60 pulls a second | 45 | 47 | 182 | 45.5 |
| The same without those, but with 2,000 listed tags | 30 | 5,568 | a miss | |

**Half as many cores again do not meet the aim either,** though the machines were under half busy. We know of no size that meets it on this network.

Sandboxes cost 7 cores and 1.23 times the p99, in one pair of runs. None of their 9,885 operations missed. Git takes seconds of the client's CPU for each,
so 99% of them sent Git's requests without Git (`--simulate 0.99`).

**With 2,000 listed tags the target is out of reach:** 32% of pushes missed. Each default fetch is then sent 223 kB, which is 3.3 GB a second in all. The generators ran short of
CPU and memory too, so we cannot say how much of that is the server's. Agents in such a repository should fetch with `--no-tags`.

## What is left to try

- Nearly half of all packets are between clients and gateways, and cannot go. Of the calls, 14,000 a second write to the index and 6,000 confirm terms.
- A swap takes 15 ms where its commit takes 5.
- Frames, a listing's reply and Raft's status are a quarter of all that is allocated.
- Keys that are not in Go's heap would shorten each mark by most of its time. That means Raft over Pebble in place of etcd's store.

## After one call and one round

**The question.** A push is now one call and one round of replication, and a fetch by name one read. One machine cannot carry the whole target and its
generators. Do 24 machines of four cores now hold it, how far is the p99 from the floor's (dfd1036e) on the same machines, and where does the rest go?

**They now miss no push in short runs, with a p99 of 10 to 14 times the floor's.** The set-up is as above, with 100,000 branches (20,000 for the floor, which has `--trunk 66`
for the queue), `--warmup 10s`, and half the load before the whole. Runs lasted 30 s on set E and 20 s on set F. Each cell is one run: a push's p50 and p99 in ms.

| Set | Build | Half the target | The whole | Server's cores: half; whole |
|---|---|---|---|---|
| E | the floor | 28; 100 | 55; 240 | 19.6; 27.8 |
| E | `2f65cbc` | 117; 454 | 910; 9% missed | 33.9; 42.0 |
| E | `3cffc50d`: one call and one round, 8 shards | 99; 436 | 599; 6% missed | 30.8; 40.0 |
| F | the floor | 34; 103 | 57; 176 | 20.4; 28.9 |
| F | `186b8d48`: busy leaders keep their calls, fetches rest longer, 24 shards | 82; 299 | 587; 18% missed | 33.5; 37.7 |
| F | about the same build, later | 107; 901, and 62 missed | 333; 3% missed | |
| F | with 8 shards | 144; 1,036 | 976; 19% missed | 31.1; 36.6 |
| F | with 8 shards, and no hints from fetches | 245; 1,342 | 800; 9% missed | |
| F | 24 shards and at least 512 permits | 211; 800 | 1,687; 24% missed | 27.4; 37.2 |
| F | 1,024 permits | 47; 160 | 296; 1,845 | 29.9; 39.5 |
| F | 1,024 permits, and no hints from fetches | 67; 308 | 1,100; 5,680, and 345 missed | |
| F | as `abdc2abd`, which keeps 1,024 from 16 shards on | 57; 337 | 501; 2,487 | |
| F | the same cluster with 3 million branches; 40 s for the whole | 59; 276 | 372; 2,038 | |

**Runs differ by more than most changes do.** Permits should not matter at half the load, where the p99 ran from 160 to 901 ms. The hosts took up to 1.2 cores from single machines.
In the run with 512 permits, those were the two that served most of trunk's reads, and an advertisement took 160 ms on every node, against 11 in the run before. Every
advertisement waits for trunk's shard, and every fetch does so twice. Its leader and one follower serve three times the calls of other nodes. **That is the next thing to remove.**

- **Permits.** Every run with 128 missed pushes, while the machines had room. A fetch keeps its permit while it waits to share a call. With 1,024 no safe build missed any, and the excess became waiting.
- **A wrong guess.** A third of all calls carried the hints of fetches, so we took those out, unsafely, to see the most that it could gain. No gain showed above the noise.
- **The machines are still full** at the whole target: 69 cores, of which the tunnel takes 30. The server would have to come down from 39 cores to about 33.
- **Fetches pay for the rests.** At half the load their p50 is 127 to 136 ms, against 122 on set E.

After every node of the last cluster had been killed, it was healthy in 23 s. That took 184 s at `2f65cbc`.

## With paced reads and group commit

**The question.** With a shard on each machine, where do the server's 39 cores and the tunnel's 30 go? One machine hides the cost of packets and of wake-ups.
Then: what does each cut gain there, is the p99 level over 15 minutes, and what do users see when a leader is killed, frozen or slowed?

**Short runs improved fivefold, and the long run is still overloaded.** Each cell is one run: a push's p50 and p99 in ms. Runs lasted 20 s on 100,000 branches, unless the row says otherwise.

| Set | Build | Half the target | The whole | Server's cores at the whole |
|---|---|---|---|---|
| G | `d74412dd` | 103; 391 | 776; 9,066, and 569 missed | 43.2 |
| H | `d74412dd` | 56; 209 | 477; 2,207, and 105 missed | 41.1 |
| H | the same with `GOMAXPROCS=8` | 47; 155 | 311; 1,998 | 44.7 |
| I | the floor | 34; 80 | 49; 126 | |
| I | `a61bbe8b`: those threads, [paced reads](hot-reads.md), group commit, pages reused | 47; 150 | 117; 436 | 39.8 |
| I | the same, for 50 s more | | 114; 458 | 39.2 |
| J | the floor | 32; 67 | 57; 146 | |
| J | `a60a1365`, 3 million branches; 25 s at half, then 15 minutes | 37; 133 | 302; 2,830, and 387 missed | 46.8 |

The changes of set I were not timed alone on these machines, and I and H are different machines.

- **A wrong plan.** We meant to remove the wait for trunk's shard. For a token that may move trunk, [no form of that is safe](hot-reads.md).
- **A first touch of memory costs 1 to 4.6 s a GB there,** since the machines give freed pages back to their hosts. That was a tenth of the server's CPU on set H.
- **The long run is not level.** At one generator, the mean of each second's p99 was 0.9 s in the first two minutes, 2.1 s in the fifth, and 2.4 to 3.7 s from the ninth.
  In the eighth minute, against set I, the collector took 11% of the CPU and not 2 or 3%, the nodes allocated 5.0 GB a second and not 3.3, and they made 9,300 reads
  of each other's packs a second and not 2,400. Reclaim and compaction had begun, and the index took 9,900 writes and not 7,200. Those are the next things to cut.
- **A leader's faults, probably met.** After the long run, 85 s at half the target were to meet a freeze of 6 s, a disk of 20 operations a second for 8 s, and a kill, all of the node
  that had led trunk's shard 30 minutes before. Through the other 23 nodes nothing missed, the p99 was 228 ms, and the longest push took 798 ms.
  We did not confirm that the faults were applied, or that the node still led, so this must be run again.

## With less to mark, and less that ages

**The question.** The index of keys has no pointers now, and an old cluster reads few more packs than a new one. On one machine those are counts. Is the p99 now level
on 24 machines, and does a leader's fault cost under a second? If four cores each still miss the aim, how many meet it?
A node makes 50,000 context switches a second there, and its threads compete with the tunnel. Would a gentler scheduling policy help?

**Four cores now miss nothing, at ten times the floor's p99. Six cores match the floor, in a short run.** Each cell is one run: a push's p50 and p99 in ms.
Coppice had 3 million branches, and `2f65cbc` had 100,000. Runs at half, and those of the floor and `2f65cbc`, lasted 15 to 25 s.

| Set | Cores | Build | Half the target | The whole | Its length | Server's cores |
|---|---|---|---|---|---|---|
| K | 4 | `0404b28a` | 40; 144 | 100; 467 | 5 minutes | about 39 |
| K | 4 | the same, with `--fleet minted` | | 90; 769 | 25 s | |
| L | 4 | the floor | 24; 56 | 44; 106 | | 27.4 |
| L | 4 | `2f65cbc` | 95; 423 | 784; 4.4% missed | | |
| L | 4 | `2e52b92f` | 35; 88 | 108; 1,046 | 15 minutes | 40.7 |
| L | 4 | `bdf27ffb`, the trial below, after a restart | | 85; 427 | 150 s | |
| M | 6 | the floor | 23; 65 | 36; 97 | | |
| M | 6 | `2e52b92f` | 26; 50 | 38; 91 | 90 s | |
| N | 8 | the floor | 19; 38 | 28; 83 | | |
| N | 8 | `2e52b92f` | 25; 52 | 37; 103 | 90 s | |

- **Where the CPU goes.** On set K, system calls took 20% of the server's and allocation 9%, with no hot spot. On set L the tunnel took 29.5 cores, and the hosts 3.8.
- **Not quite level.** At one generator, the mean of each second's p99 was 639, 612, 729, 950 and 852 ms in each three minutes.
- **The tail comes from a few groups.** In one look, commits took 25 to 145 ms on six machines that lost a fifth of a core each to their hosts, and mostly 6 to 18 elsewhere.
  Members set out to replace a slow leader about 500 times, nearly all on a few machines. Each success put two leaders on one that was already full.
- **A lead, not kept.** `bdf27ffb` keeps a slow leader once replies queue for 2 ms, and not 10. Switched each 20 s, that gave 276, 309 and 296 ms, against 493, 281, 531 and 474.
  But only two members set out to replace a leader meanwhile, so it may be chance. It has had no fault runs.
- **A leader's faults.** The node with five times the others' reads, which we took for trunk's leader, led the same shard before each. Nothing missed through the others.
  At one generator the longest push took 310 ms around a freeze of 6 s and 194 ms around a kill, but **3.6 s** with a disk of 20 operations a second.
- All 24 nodes were killed, and each was ready 7 to 10 s after it started. We did not time their health.

**Scheduling policy gains nothing.** On one cluster at the whole target, every node's threads changed policy each 10 s. These are the medians of each second's p99 at one generator.
The server took 38 to 39.5 cores and the machines made 1.2 million switches a second, whatever the policy.

| Policy | p99, ms |
|---|---|
| The usual | 290, 299, 238, 423 |
| `SCHED_BATCH` | 543, 554, 357, 231 |
| Nice 10 | 445, 739, 379, 458 |
| Both | 296, 436, 449 |
