# The gate

**The problem.** Admission came after the handshake and two exchanges, let 128 or more requests work however few cores there were, served the oldest first,
and stretched its own wait to 9 s. At five times the peak, 1 to 37% of the peak succeeded, after waits of 6 to 10 s. With RSA, pushes fell to one a second.

**What replaced it.** [Rounds](../internal/support/admit/gate.go) that the scheduler's own idleness ends, [a trend](../internal/support/admit/backlog.go) that tells a burst
from an overload, and [a window](../internal/support/admit/window.go) for a credential that sends a burst. They replace the measure of busy cores, the leases of cores for
long work, the separate queue of fetches, three of the gateway's queues, and the stretching of waits for permits. The code grew by about 380 lines, though the aim was fewer.

## Figures

`scripts/bench overload` and `bystander` with `SECONDS_EACH=8`: three nodes of one core each, data in memory, four clusters side by side on 32 cores, one generator for both builds.
Before is `cceabfd0`, and after is `79278c7a`, which also has other changes. The builds ran in turn. The host was not steady: the cores waited for it for 199, 692 and 42 s in the
runs before, and for 1,081, 349 and 1 s in those after. A run lasts 150 s. So only the last pair is clean, and in the first run after, the cores were halved once the peak had been found.

| | % of the peak at twice it | At five times | Push p99 at twice, s | At five times | Normal 3 s after both |
|---|---|---|---|---|---|
| HTTP, before | 76, 49, 104 | 37, 16, 33 | 6.7, 6.9, 3.4 | 7.5, 6.8, 6.2 | never |
| after | 68, 89, 106 | 37, 53, 64 | 1.3, 0.6, 0.8 | 7.8, 2.4, 1.3 | last two |
| ECDSA, before | 26, 33, 57 | 14, 29, 17 | 9.9, 9.7, 5.0 | 10 | never |
| after | 43, 120, 121 | 35, 106, 112 | 10, 0.4, 0.3 | 13, 1.5, 0.6 | last two |
| RSA, before | 9, 7, 23 | 4, 1, 1 | 10 | 8 to 10 | never |
| after | 89, 113, 122 | 28, 105, 102 | 1.8, 0.3, 0.3 | 12, 0.4, 0.3 | last two |
| SSH, before | 24, 31, 43 | 5, 7, 8 | 10, 10, 6.3 | 10 | never |
| after | 41, 110, 132 | 5, 95, 116 | 10, 0.5, 0.7 | 10, 3.4, 0.9 | last two |

The shares count commands, and flatter. A new user needs two admissions for a first push, so the mix moves to fetches, and those are of one branch and find it cached.
In the last run, pushes alone kept 71 to 86% of their peak at twice the load, and 31 to 47% at five times.

| A bystander's p99, ms | Alone | Beside 3,000 first pushes | Beside nine of 200 MB |
|---|---|---|---|
| HTTP, before | 21, 37, 15 | 1,542, 1,605, 1,773 | 769, 611, 330 |
| after | 43, 21, 21 | 169, 182, 124 | 308, 624, 511 |
| ECDSA, before | 19, 41, 21 | 1,827, 1,773, 1,439 | 357, 255, 296 |
| after | 57, 28, 20 | 250, 423, 211 | 257, 532, 191 |
| RSA, before | 37, 67, 25 | 2,512, 2,774, 2,802 | 70, 354, 506 |
| after | 61, 41, 32 | 354, 327, 238 | 207, 379, 195 |
| SSH, before | 26, 61, 26 | 3,095, 1,342, 3,126 | 139, 675, 330 |
| after | 62, 41, 22 | 892, 824, 284 | 532, 231, 696 |

**The aim of three times is missed beside the herd, and nothing was gained beside large pushes.** The herd's own longest wait rose from about 5 s to 4 to 13 s. Its pushes are of the usual size.
The bystander calls from another address. From the herd's own, its handshakes are buried among the herd's, and with RSA its p99 was 4 to 6 s, which is worse than before.
In the first run after, half of the RSA herd was refused. A later change stops a burst from seeming to grow as it moves on from its handshakes; only a test shows that.

**Racers.** With `RACERS=200 scripts/bench storm --rate 960 --fetches 5 --users 3000` on real disks, the p99 went from 226 to 147, 163 to 142 and 18 to 19 ms before,
and from 72 to 281, 31 to 29 and 18 to 21 ms after. The rise follows the host's noise, and is a sixth at most on a quiet one. Racers add about 1 ms of CPU for each other push, and a
profile showed no one hot function. On nodes of one core the aim is missed. Earlier forms of the gate saw the p99 rise 2.4 to 4.6 times over HTTP (2.7 before), and 8 to 27 times with RSA from the bystander's own address (8 before).

**Leaders** were called slow 51 times before, and 16 after, all of those in the two noisy runs. No rule was added for that.

## What was tried

| Form | Result |
|---|---|
| Rounds alone, of four turns | 92 to 121% of the peak by every way. But long work made rounds long, and so starved requests: beside large pushes the p99 doubled. A herd still cost a bystander 1 s. |
| One turn, or sixteen | One was worse beside large pushes, and no better beside a herd. Sixteen gained nothing at the peak. |
| A trend of 100 ms steps | It never reached "standing". Pauses reset it, and so did running out of descriptors. Waits reached 10 s. Now it goes by seconds, and counts those who found no room. |
| One window for all, with one baseline | The herd's queue had been at the leader, where followers had 350 requests each. The p99 fell from 1,512 to 330 ms, but the baseline crept up and the bystander was held too. |
| A window for each credential, always | The p99 beside a herd fell to 152 ms. But five times the peak **collapsed to 10 to 34%** for all but RSA: refusals slow admitted requests, and the window closed for that. |
| A window only for a burst beside others | Kept. |

**Not built.** `runtime.Gosched` and the count of runnable goroutines both miss what waits in sockets. Refusing plain HTTP before its 401 would save one exchange of two, but would refuse every credential alike.

**What is left.** At five times the peak of plain HTTP, accepting, challenging and refusing take about half of a core, and nothing paces them. A handshake that is shed gets no 429, so Git does not retry it.
What a large push costs the nodes that take its copies passes no gate. Timeouts for peers still stretch, since a gate cannot help when other programs take the cores.

## The second round

**The problem.** On [24 machines at the whole target](where-the-time-goes.md), 200 to 1,100 requests waited for a node's permits while 25 to 40% of its cores idled. The permits had narrowed, since
requests took 250 ms. Others waited in their credential's window: in a test, steady load whose requests went from 5 to 80 ms had a p99 of 3 s.

**What changed.** Permits narrow at 750 ms. While cores idle, a window opens for its credential's [usual rate](../internal/support/admit/usual.go), and that test's p99 is under 0.2 s. Long work rests beside short requests.
A backlog [counts those who wait for their shards](bugs/slow-shards-shed-no-advertisement.md), and stands even if it grows with pauses. That last change came after the figures, when a slower first advertisement
moved a pause into a test's flood. Neither of the first two has been measured on separate machines.

The commands are as above, over HTTP, with `SECONDS_EACH=7`. Before is `f764fac7`. After is the server at `cb10fe4c`, less a few commits; it has other changes too, and its peak was a sixth higher.

| | Before | After |
|---|---|---|
| % of the peak at twice it; push p99, s | 140, 118, 126; 3.4, 0.6, 1.2 | 129, 129, 126; 0.7, 0.6, 0.5 |
| At five times | 118, 91, 95; 2.4, 2.2, 1.2 | 93, 91, 73; 0.9, 1.2, 2.1 |
| A bystander's p99, ms: alone; beside the herd | 27, 46, 20; 191, 158, 132 | 21, 26, 29; 245, 314, 166 |
| The herd's longest wait, s | 9.5, 8.5, 7.3 | 3.7, 5.1, 2.6 |
| Alone; beside large pushes | 52, 24, 18; 35, 357, 88 | 26, 60, 25; 82, 62, 36 |
| Alone; beside 200 racers | 32, 21, 22; 183, 65, 82 | 23, 26, 23; 75, 56, 72 |

The shares at five times were already above the first round's 37 to 64%, so they show no gain. Beside the herd a bystander fares somewhat worse, and the herd is served sooner.
The large pushes did not always overlap the measured time, and how much their rests slow them was not recorded.

| Tried, in three runs each | Result |
|---|---|
| A usual rate over 0.75 s, for which a window always had room (`137983dc`) | A herd takes over a second to be accepted, and so passed for steady: the p99 beside it was 0.4 to 1.5 s. At twice the peak the p99 was 2 to 6 s. Taken out in `cb10fe4c`. |
| Rests for long work of none, once and thrice a round | Beside large pushes: 21, 161, 247 ms; 26, 85, 50; 30, 69, 35. The last two also had smaller windows. We chose twice. |
| One turn a round, with the smallest windows | 25, 54, 224 ms beside large pushes, and in one run a herd was shed. |
| Sixteen turns | 54 to 75% at five times the peak, against 71 to 104%. |

**The queues.** Two went, with the count of hot keys, and long work got one. The node's permits stay: with permits for each shard alone, every gateway could send each slow shard its whole share.
The stretched timeouts stay too. They are for slow disks and for cores that other programs take, and the gate sees neither.

**The mirror clone that stalled** was probably not the gate's doing. That test ran for 15 minutes with the race detector at a load of 200, and was stopped before its clone. Of 48,543 slow requests,
none had waited over 0.16 s for its turns, while one scan at the leader took up to 23 s. Each fetch of an absent id made some 16 searches, a scan and up to 140 swaps there.

**The log of slow requests** notes nothing in a request's first 5 ms, so a fast one allocates nothing for it. Its pace goes by credential, since a herd's own lines would hide its victims'.
It has the gateway's view alone: a leader's time is one figure. Its first find was [a long listing](bugs/long-listing-passes-for-a-silent-shard.md).
