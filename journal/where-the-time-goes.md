# Where the time goes at the whole target

**The question.** Exact listings have never run on separate machines. One machine cannot carry the whole target beside its generator, and it hides the cost of packets.
On 24 machines of four cores, how far are 0.4 and the redesign from the floor, what do the machines spend their time on, and why are the slowest pushes slow?

## Method

24 machines of four cores, in three zones, held 3 million branches (the floor, dfd1036e, held 20,000). Six generators of eight cores ran [the usual command](whole-target.md#set-up), for 20 to 30 s after 15.
Each machine's `/proc` and metrics were read every 5 s. Each column is one run. The machines' network is a tunnel on their own cores, and their hosts took a tenth of those cores or more, unevenly. **So compare figures only within a table.**

**The limit** is counted in two ways. A push must make two requests and one round of replication, with an fsync: at 2 ms a trip and 1.4 ms an fsync, with the connection and the 401, about 12 ms on idle machines.
And the floor is a server with no features that does just that, under the same load, so it shows what these machines allow.

## Before this round's work on speed

| | The floor, twice | `48e27d9f`, half the target | `f764fac7`, half | `48e27d9f`, the whole | `f764fac7`, the whole | `f764fac7`, an ordinary day at 40% |
|---|---|---|---|---|---|---|
| A typical push, ms | 80; 65 | 55 to 169\* | 161 | 114 to 293\* | 675 | 250 |
| The slowest 1%, ms | 415; 411 | 327 to 458\* | 605 | 858 to 1,078\* | **4.5% missed** | 1,290 |
| Cores of 96: computing | 11; 12 | 18 | 24 | 25 | 30 | 28 |
| in system calls, mostly sending | 13; 12 | 10 | 11 | 13 | 12 | 11 |
| the tunnel, and the rest of the kernel | 21; 22 | 17 | 19 | 22 | 24 | 19 |
| taken by the hosts | 15; 14 | 12 | 11 | 13 | 9 | 13 |
| waiting for a disk | 2; 2 | 2 | 2 | 2 | 1 | 1 |
| idle | 34; 35 | 38 | 30 | 21 | 20 | 23 |
| Idle, %: the median machine; at 90%; the last | 35; 23; 15 | 43; 20; 10 | 34; 15; 11 | 23; 13; 5 | 21; 8; 7 | 24; 13; 6 |
| Server's CPU for a unit, ms | 8.0; 7.8 | 19.0 | 22.7 | 13.7 | 14.7 | 32.3 |
| Calls for a unit | 22 | 25 | 29 | 21 | 24 | 46 |
| Mean at the server, ms: advertisement | | 22 | 81 | 61 | 567 | 115 |
| the push itself; its swap; one commit of Raft | | 35; 15; 7 | 61; 45; 8 | 67; 31; 15 | 367; 166; 34 | 97; 66; 14 |
| a fetch's listing; its pack | | 63; 25 | 92; 43 | 106; 54 | 369; 275 | 138; 25 |

\* The range over five generators. The sixth missed 691 and 7,733 pushes in those two runs, nearly all creations whose fetch of trunk had failed. No other missed any, so we take it for that machine's fault. It makes those columns' load 4% and 9% lighter.

| Phase, s | Half of the machines | 90% | The last |
|---|---|---|---|
| From start to ready, `48e27d9f` | 2.8 | 3.0 | 3.1 |
| Making 3 million branches, over six generators: `48e27d9f`; `f764fac7` | 49; 115 | 49; 116 | 49; 116 |

**At half the target the machines mostly wait.** A third of the cores idle, and a commit takes 8 ms, yet an advertisement takes 81 and a swap 45. By reading, those are the reads of rows and names in series, each resting to share a call, and the writes to rows before a creation.

**At the whole target they are full, and the last are last for two reasons.** The hosts took 2.2 and 1.8 cores of four from two machines, where a commit took 359 and 101 ms, against 10 to 45 on most.
Two more were full with nothing unusual taken, and their advertisements waited 2 to 3 s at the gate. Clients and keys are spread evenly, so the slowest machine sets the tail, for the floor too. Leaders changed 3 times a second, as members saw it.

**So the work is** fewer calls and fewer in series, then cheaper ones. The profile is flat: system calls 18%, allocation 11%, and the table of names 3.6%.

## After it

**The question.** Names are in the log, Raft shares the calls' links, and fewer leaders are replaced. On the same machines in turn, how do `48e27d9f` and this build compare with the floor?
And does the loss of a zone at the whole target cost a push through the other zones?

**The redesign misses no push now, but its p99 is 2.2 times that of `48e27d9f`, and eight times the floor's.** These were better machines. "Now" is `9c09da80`. Each column is one run, and they ran in the order floor, `48e27d9f`, now.

| | The floor | `48e27d9f`, half | Now, half | `48e27d9f`, the whole | Now, the whole |
|---|---|---|---|---|---|
| A typical push, ms | 45 | 42 | 58 | 112 | 276 |
| The slowest 1%, ms | 108 | 160 | 168 | 387 | 866 |
| That p99 by gateway: the median; at 90%; the last | 80; 118; 155 | | | 368; 399; 496 | 866; 892; 910 |
| Cores of 96: computing | 12 | 19 | 21 | 24 | 31 |
| in system calls, mostly sending | 15 | 11 | 10 | 13 | 12 |
| the tunnel, and the rest of the kernel | 27 | 24 | 25 | 30 | 28 |
| taken by the hosts; waiting for a disk | 5; 2 | 3; 2 | 3; 2 | 3; 2 | 3; 1 |
| idle | 35 | 36 | 36 | 23 | 21 |
| Server's CPU for a unit, ms; its calls | 8.9; 23 | 20.3; 25 | 20.7; 33 | 12.4; 20 | 14.2; 19 |
| Mean at the server, ms: advertisement | | 13 | 19 | 51 | 167 |
| the push itself; its swap; one commit of Raft | | 19; 11; 6 | 33; 25; 6 | 39; 23; 11 | 116; 83; 23 |
| a fetch's listing; its pack | | 53; 19 | 63; 21 | 86; 50 | 307; 142 |
| Largest node, GiB | 4.7 | 1.4 | 3.6 | 1.8 | 3.9 |

**Those are the second pair of runs of this build, and the first was worse.** It came straight after the 3 million branches were made, as that of `48e27d9f` did. Half the target then gave 140 and 472 ms, while 35,000 rows a second
were being settled, and the whole gave 290 and 1,111. To make the branches took 96 to 97 s, against 42 to 43.

**Why the last are last.** All gateways have the same tail, so it is not theirs. One machine was the fullest in all four runs, and its commits took 85 ms at the whole target, against a mean of 23. Landings were as slow,
so we take it for trunk's leader, which every advertisement and fetch waits for. It also served a full share of clients.

**What stands in the way** is seven more cores of computing, on machines that are full at about 20% idle. The floor computes on 12 cores, and we on 31. No function has over 5% but system calls and allocation.
What is new since `48e27d9f` is 2.9 merges of names and 1.7 more swaps for a unit, all through Raft, and the tables on all three members. Next we would take names out of a fetch's wait, and let trunk's leader serve fewer clients.

| Other runs at the whole target | Push p50; p99, ms | Missed |
|---|---|---|
| Midway, at `87aa47a7`, on other machines, with 300,000 branches | 240; 3,629 | 1 of 75,000 |
| The same, with the default grace period, whose notices last longer | 350; a miss | 1.4% |
| 20 s after every node was killed, with links that never gather frames | 1,122; a miss | 1.3% |
| The same, as built | 576; 4,341 | 0.2%, all at one generator |
| **A zone killed and wiped** after 17 s of 40; its clients moved to the others | 1,179; a miss | **17%, nearly all through the other zones** |

- Midway, the tail was one slow gateway that led no shard.
- After the kills, half of the machines were ready in 6.6 s, 90% in 7.4 and the last in 7.5.
- Sixteen machines cannot carry the target. No answer was wrong without the zone, and all 47,865 branches were as acknowledged, each fetched whole.
- No run lasted 15 minutes, and the ordinary day was not run again.

## For 0.5

**The questions.** No run of the redesign has lasted a minute. On 24 machines of four cores, is its p99 level for 15 minutes at the whole target, and how far from the floor's and 0.4's on the same machines?
What gives way first under each part of the next target, and what does the loss of a zone cost now? One machine cannot carry these loads beside their generators.

**It does not hold the target for 15 minutes. It fell behind in the eighth, and 6% of all pushes and 23% of fetches missed.** No answer was wrong. The build was `4aae2167`, and the method as above.
The floor and `48e27d9f` ran first, for 25 s each. The long run began a minute after its branches were made. The limit is still about 12 ms by count, and the floor by trial.

| | The floor | `48e27d9f` | Now, the second minute | Now, the last two |
|---|---|---|---|---|
| A typical push; the slowest 1%, ms | 46; 235 | 99; 368 | a second's p99 is about 650 | a miss |
| Pushes a second | 3,027 | 3,004 | 2,994 | 2,417 |
| Cores of 96: computing | 11 | 23 | 28 | 39 |
| in system calls, mostly sending | 13 | 13 | 12 | 11 |
| the tunnel, and the rest of the kernel | 23 | 25 | 24 | 22 |
| taken by the hosts; waiting for a disk | 10; 2 | 10; 2 | 8; 1 | 7; 1 |
| idle | 37 | 24 | 24 | 17 |
| Idle, %: the median machine; at 90%; the last | 40; 28; 25 | 23; 19; 14 | 24; 18; 14 | 18; 9; 6 |
| For a unit: the server's CPU, ms; calls; packets | 7.9; 23; 77 | 11.8; 20; 81 | 13.3; 20; 72 | 20.4; 32; 68 |
| Of those calls: reads of packs; fetches handed to another node | | 0.4; 0.2 | 2.2; 0.2 | 9.0; 2.2 |
| Mean at the server, ms: advertisement; the push itself; one commit | | 46; 43; 12 | 113; 93; 18 | 1,689; 1,503; 164 |
| a fetch's listing; its pack | | 87; 43 | 229; 79 | 4,527; 1,642 |
| Largest node, GiB | 4.2 | 1.7 | 4.0 | 5.6 |

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 to 15 |
|---|---|---|---|---|---|---|---|---|---|---|
| Mean of each second's p99, s | 1.1 | 0.7 | 1.6 | 0.8 | 0.6 | 1.0 | 1.2 | 2.4 | 5.7 | 5.9 to 8.9 |
| Commands missed | 16,199, at one generator | 0 | 0 | 1 | 0 | 0 | 0 | 20,224 | 237,206 | 340,000 to 490,000 each |

| Phase, s | Half of the machines | 90% | The last |
|---|---|---|---|
| From start to ready | 2.1 | 2.1 | 2.1 |
| Making 3 million branches, over six generators: `48e27d9f`; now | 40; 59 | 42; 60 | 42; 60 |

**The machines were computing, and overload fed itself.** In the last minutes a unit made four times the reads of packs, and handed on over ten times the fetches. We take it that a late fetch finds its branch moved on, and leaves the quick path.
We did not trace what tipped it over. [An earlier build also worsened in the eighth minute](whole-target.md#with-paced-reads-and-group-commit), as reclaim and compaction began. It recovered when the load stopped.

**The last were last** because their shards' commits took 0.3 to 1.6 s on full cores, against a mean of 0.16. The hosts also took a core from each of two machines.

**What stands in the way** is 28 cores of computing where the floor needs 11, on machines that are full at about 20% idle. So nothing is left for upkeep. The profile is still flat: system calls 16%, and allocation 13%.

These followed on the same cluster, once each.

| | Result | What gives way |
|---|---|---|
| The target, with 60,000 users who each have a minted token, spread evenly, for 17 s. Most pushes are a name's and a token's first | Nothing missed. Push p50 440 ms, p99 2,438 | The same cores. A unit takes 14.9 ms |
| 500 sparse clones and 3,000 pulls a second, 200 commits behind, beside a tenth of the target, for 15 s. They sent Git's requests without Git, in 20,000 files | Nothing missed. The p99 was 3.6 s for a clone, 1.5 for a pull and 0.8 for a push | Cores. The machines were 56% busy, so all the pushes would not fit beside them |
| 30 million branches | Not run, for want of time | |
| Half the target for 30 s, through two zones. The third was killed and wiped after 6 s | No push or fetch missed. Push p50 139 ms, p99 776, longest 2.0 s. 47 of 177 landings missed. All 25,434 branches were as acknowledged | Notes in the cache, as below |

### On one machine

`48e27d9f` and `fd6212a7` ran three times in turn on 32 quiet cores, and `target` with `4aae2167`. [The page](../docs/performance.md#on-one-machine) has the figures.

- **Three nodes are further from the target than 0.4's were.** They took 2,300 pushes a second with three fetches each, against 2,750 with 3.8, on the same 17 or 18 cores. We made a tenth of the branches, to save time.
- **A fetch takes 5.7 round trips,** where [an earlier build took 4.3](distance.md). With no delay its median is 13 ms, against 5 for 0.4. We did not trace the extra trip.
- **Landings miss when a node is frozen or killed:** 14, 17 and 13 in a run, and none in 0.4. Each was shown no commit that its clone had. By reading, the note of a fetch is now in one node's cache, where the index had three copies.
  The generator knows trunk only from the start of its run, so it calls that a miss. A full clone has an older sample, and resends at most twice what it is behind.
- **The cache** took a fetch with nothing new from three long trips to one, a push from three to two, and a fetch after it from four to two. 200 cold clones of 16 MB at once were all right, and moved 17.7 MB.

## For 0.6

**The questions.** The bound on overload has never run on separate machines, and one machine cannot carry the whole target beside its generator. With that bound, where does a unit's time go on 24 machines of four cores,
on both loads, and how far is that from 0.5 and the floor on the same machines? After the work on speed: is the p99 level for 15 minutes, and what does one machine at half speed cost?

### With the bound on overload, before the work on speed

The build was `d1a04064`, with the default grace period and the method above. Each column is one run on one set of machines. The limit is still about 12 ms by count, and the floor by trial.

| | The floor, 40 s | The whole target, 4 minutes | An ordinary day at half, 90 s |
|---|---|---|---|
| A typical push; the slowest 1%, ms | 37; 361 | 147 to 213; 1,179 to 1,439\* | 73; 618 |
| Pushes missed | 0 | 818 of 600,000\* | 0 |
| Cores of 96: computing; in system calls | 11; 11 | 28; 12 | 26; 10 |
| the tunnel, and the rest of the kernel | 23 | 25 | 22 |
| taken by the hosts; waiting for a disk; idle | 9; 2; 40 | 6; 1; 25 | 5; 1; 32 |
| Idle cores of four: the median machine; at 90%; the last | 1.7; 1.2; 1.0 | 1.1; 0.7; 0.5 | 1.3; 1.0; 0.7 |
| A commit, ms, likewise | | 11; 20; 36 | 7; 10; 18 |
| For a unit: CPU, ms; calls | 7.2; 24 | 13.8; 23 | 23.6; 37 |
| allocations; their MB | | 7,700; 1.6 | 15,000; 2.9 |
| Mean at the server, ms: advertisement; the push itself | | 81; 59 | 38; 34 |
| a fetch's listing; its pack | | 156; 53 | 44; 10 |

\* Over five generators. The sixth was late in its first seconds, when every user fetches trunk. Each of its fetches then asked for a longer stretch of trunk, which filled its own link for 100 s, and it missed 25,088 pushes.
That is probably the "one generator" of the earlier runs too. Later runs use twelve generators, which warm up at half their rate.

**It no longer collapses.** The misses came in one spell of 20 s, from which it came back by itself under the same load. **The last were last because hosts took 1.5 to 1.8 cores from three machines.** One's commits went from 60 ms to 777
for 20 s before it lost its lead. Compaction dropped 850,000 keys on each machine within 20 s, and commits hardly showed it.

**Otherwise requests wait for each other's steps.** A listing takes thirteen times a commit. The ordinary day's p99 was 1.4 s for the 50 s after its branches were made, with 4,555 misses in the warm-up, and then 220 ms.

### Midway

**The question.** What do the number of threads, timers' slack and the time for which links gather frames cost on machines whose packets are dear? Loopback hides that. And what have the first changes gained?

[writing-to-links](writing-to-links.md) has the settings. `3c1b3db3` then held the target for 170 s with no miss, at a median of 118 ms and a p99 of 593. A unit took 12.5 ms, 6,400 allocations and 25.5 calls.

### After the work on speed

"Now" is `9e9538a6`. All ran on one set of machines, with the default grace period and twelve generators of that round's first build, in the order floor, 0.5, now. Each column is one run. The limit is about 12 ms by count.
The floor cannot play an ordinary day, so it had the basic load at half the rate.

| The whole target | The floor, 60 s | 0.5, first two minutes | Now, first two minutes | Minutes 8 and 9 | The last |
|---|---|---|---|---|---|
| Mean of each second's p99, ms | 106 | 760 | 440 | 650 | 4,000 |
| Cores of 96: computing; in system calls | 11; 13 | 28; 12 | 25; 11 | 28; 10 | 36; 12 |
| the tunnel, and the rest of the kernel | 26 | 27 | 27 | 26 | 24 |
| taken by the hosts; waiting for a disk; idle | 7; 2; 37 | 5; 1; 23 | 5; 1; 28 | 6; 1; 25 | 7; 1; 17 |
| Idle cores of four: the median machine; at 90%; the last | 1.6; 1.1; 1.0 | 1.0; 0.6; 0.5 | 1.2; 0.9; 0.8 | | |
| A commit, ms, likewise | | 14; 49; 85 | 16; 26; 40 | | |
| For a unit: CPU, ms; calls | 8.1; 24 | 13.4; 21 | 11.9; 20 | 12.7; 21 | 17.3; 25 |
| allocations; their MB | | 8,000; 1.7 | 5,800; 1.7 | 5,500; 1.7 | 7,700; 2.6 |
| reads of packs; of the tables of commits; offloaded requests | | 2.2; few; none | 0.4; few; 1.9 | 1.1; 0.1; 3.5 | 3.2; 1.0; 3.1 |
| Mean at the server, ms: advertisement; the push itself | | 144; 89 | 78; 68 | | |
| a fetch's listing; its pack | | 254; 93 | 135; 30 | | |

| Minute, from the start of a warm-up of 20 s | 1 to 7 | 8 to 12 | 13 | 14 | The rest |
|---|---|---|---|---|---|
| Mean of each second's p99, s | 0.4 to 0.6 | 0.6 to 0.9 | 1.4 | 1.5 | 4.0 to 5.1 |
| Commands missed | 0 | 0 | 8,671 | 5 | 53,081 |

**It holds for twelve minutes, and then sheds.** 25,305 pushes of 2.7 million missed, nearly all by a 429 at their first request. No answer was wrong. Over the run a push's median was 207 ms and its p99 5.6 s, against the floor's 32 and 117.
0.5 was not run for 15 minutes on these machines.

| An ordinary day at half of the target, 70 s | The floor | 0.5 | Now |
|---|---|---|---|
| A typical push; the slowest 1%, ms | 21; 74 | 93; 482 | 75; 347 |
| For a unit: CPU, ms; calls; allocations | 12.1; 27 | 25.0; 37; 14,800 | 21.1; 38; 12,700 |
| Cores of 96: computing; system calls; tunnel; idle | 8; 10; 18; 48 | 27; 11; 24; 28 | 23; 9; 24; 36 |

**One machine at half speed** raised the mean of each second's p99 from 296 ms to 390, with no miss, and a longest push of 1.6 s. It gave up its lead, and offloaded.
That was the whole target on a fresh cluster of 20,000 branches, for 50 s before and 70 s after a real-time process began to take 2 ms of every 4 from each of its cores.

**What stands in the way.**

1. **A unit grows dearer with the cluster's age,** from 11.8 ms to 12.7 by the ninth minute, and 14.2 by the fourteenth. We have not traced that. Reads of packs treble, and six times as many fetches go to a leader. Blocks read from the cache double.
   Compaction drops 30 keys for each unit once it has caught up, and was 3.4% of the profile in the seventh minute, where one machine gave 0.7. The disks were also 82% full at the end. A profile of the thirteenth minute should come first: ours missed it.
2. **The tunnel costs as much as all our computing,** for the floor too, and it did not fall. It goes by bytes, and half of those between nodes are the packs of fetches, on their way from a leader to a gateway.
3. **The last are no longer a few slow machines.** Idle time is level across them. But with no fault, two to four of a unit's eleven short reads are offloaded, which costs about 2% at the senders, and bytes.
4. **A request waits for three or four steps that each rest to share a call.** To rest less makes more calls, which these machines cannot afford. So the p99 stays near four times the floor's until a unit costs much less.
5. **The profile is still flat:** system calls 18%, allocation 9%, the scheduler 5%. Five lines of work aimed at 8% each, and together gave 11% on one load and 16% on the other.

**Twice the target for three minutes** came last, on a fresh cluster of 20,000 branches. [lateness](lateness.md#on-24-machines) has it.

#### Both builds on one machine

0.5 and this build ran three times in turn on 32 cores, under one generator. **The host was so busy that the times show nothing:** in five runs of six its cores waited 385 to 884 s for the host's. Only our third was quiet.

| `scripts/bench` | 0.5 | Now |
|---|---|---|
| `unit`: CPU, ms | 18.4, 26.2, 21.1 | 22.1, 21.2, 17.8 |
| calls; packets | 32, 35, 33; 70, 69, 63 | 33, 33, 31; 67, 66, 62 |
| The same, on an ordinary day: CPU, ms | 22.3, 34.6, 29.8 | 28.2, 25.7, 22.1 |
| calls; packets | 36, 41, 39; 64, 77, 72 | 39, 37, 35; 73, 71, 67 |
| `trips`: a push | 26.5, 7.3, 4.6 | 8.9, 8.0, 4.3 |
| a fetch | 28.3, 8.3, 5.7 | 7.9, 7.3, 4.3 |
| `leaders`: landings missed, of about 150 | not read, 6, 15 | 0, 0, 0 |

So on twelve nodes of under a core each, no gain in CPU is shown. Our kill fell near or after the end of the load, since the phase before it took 23 s, and not 12: a lead seems slower to come back to a node whose disk was slow.
