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
