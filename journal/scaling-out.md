# What limits a large cluster

## Problem

The design has nothing repository-wide on a push's path, so we expected a straight line from 9 machines to 141. We
got 1,225 pushes/s on 9 and 7,260 on 141 in a first round. These are the causes, in the order that we found them.
The machines have two cores, and their network is a tunnel that takes about as much of those cores as Coppice does, so
each message is dearer than on real hardware, and the number of messages is what counts.

## Trunk is repository-wide after all

Every advertisement reads trunk's tip. Gateways share a trip among waiting requests, but with 72 gateways few wait at any
one. Trunk's leader served 128,000 reads where other leaders served 30,000.

| Option | |
|---|---|
| Show trunk from a cache | A reader could see it go back. No. |
| Show it only as `.have` | Leases and "fetch first" on trunk would then depend on load. No. |
| Relay reads through other gateways | The relays get the same calls, and still need a gap to share them. Not built. |
| **The leader asks for a gap** between a gateway's reads of shared lines | Costs an advertisement up to 40 ms, only while the leader is swamped. |

We expected the gap to lift throughput, and it hardly did: 5,130 to 5,320 pushes/s on 72 machines, one run each, with a
change to views in the same build and fewer clients (1,152 against 1,800). The machines were nearly full already. We
keep it because it is what bounds the leader's load. At 40 ms and 1,000 gateways that bound is 25,000 calls a second, which
a small machine cannot serve: a cluster of that size should have fewer, larger gateways.

## Trunk's packs are on three machines

On 141 machines the mean time to resolve a thin pack rose from 10 ms to 40 ms, as each gateway filled its cache of trunk
from the first copy listed. Reads of large packs now take turns among the copies. We did not measure that alone. Three
copies is still three machines for a whole cluster's misses; gateways that read from each other would fix it, and are not built.

## Batching fades

CPU per push in Coppice's own processes went 5.4, 7.8, 8.6 and about 11 ms at 9, 24, 72 and 141 machines. Reads, hints,
Raft entries and fsyncs are all shared among whatever is waiting for the same peer, and with more peers nothing is. From
24 machines to 72, once that has mostly happened, the gain is 88% of linear.

What is left is about twenty round trips a push: two for the view, about three for tips and one for the record, each with a
call from the leader to a follower, one to the home, two for the pack, three to six for hints, and the swap with its Raft
messages. Ways to cut them, which the second round took up or bettered:

- Screen a push against the record that its advertisement has just read: two fewer.
- Keep a user's view, and the hint of a commit, on the nodes that the push already calls: up to six fewer.
- Take fewer shards than one for every three nodes, so that a view's refs share them.

## Second round: count the messages

We counted calls by method, and TCP segments, with 24 nodes in a network namespace on one machine
(`coppice bench --users 3000 --queue 400 --rate 400 --fetches 0`). A push was 24 calls, 95 segments and 182 KB. We had guessed that
reads were the most of it. Hints were.

| Calls per push | Before | What changed | After, at 900 a second |
|---|---|---|---|
| writing hints | 7.1 | only the copies that the writer waits for go at once (`a282899`); the ref log moved into the record | 3.1 |
| reading hints | 2.9 | a view is read from one node | 1.3 |
| reading records, with witnesses | 6.2 | the push guesses its record ([homes](homes.md)) | 3.7 |
| reading packs | 1.9 | packs, homes and stewards stay with their shard | 1.2, before stewards did |
| segments | 95 | and half of Raft's, below | 60 |

The rates differ, and a higher one shares more: at 400 a second the first two changes gave 19 calls and 82 segments.

**One node for a view had a race.** Reader and writer each gave up on that node after 50 ms, and at 6,000 pushes/s one push in
400,000 was not shown its own branch. Now the writer waits for it, and a reader that moves on takes a quorum (`29f1c4f`).

**Raft's notices of commit** were half of its messages, and each was acknowledged by a segment of its own. Holding them for 10 ms
(`4b81eed`) took Raft from 7,900 data segments a second to 4,000. We expected less CPU, and saw none on one machine. On 36 machines, one run each, a commit went
from 10.3 to 7.8 ms and throughput did not move. We keep it for the wait. It needs a field that etcd does not export.

**Relays for trunk,** rejected above, were built after all. By the count of messages pacing alone is cheaper, so we first set them to
start at 48 gateways. But on 36 machines at a moderate load the leader was asking for its gap all the time, and an advertisement took
28 ms where its three hops explain 12. They now start at 24. We did not measure the two side by side.

**More clients, not more CPU.** With 16 clients a machine, 36 machines were 60% busy and took about 2,800 pushes/s; with 40 they took 4,004. A push is
eleven hops in series, at 4 ms each on that day's network. Giving the tunnel priority (`nice 10` for Coppice) gave 3,258, in one run.

## What is left

Coppice's CPU per push is 3.0, 3.5, 4.2 and 6.4 ms on 9, 27, 72 and 213 machines. Calls inside a shard share packets at any size.
Those from a gateway to a home, a leader or a hint's owner do not, and they are most of what remains.

Under the whole target the tail is set by the fullest machines, and we believe those are the slower ones that lead a shard. Of 134,000 calls a
second, 57,000 were leaders' reads and their witnesses. A leader that waits 25 ms for a witness turns to ReadIndex, which costs more, and that happened
1,660 times a second. The typical second's p99 rose from about 80 ms to about 500 over ten minutes. We do not know why; heaps had reached the size at which the
collector works harder, and ran every 8 s. Next we would let followers answer reads, move leaders to the machines with most room, and
give the heap more room where there is memory for it.

## Moving a group of one

A move swaps one member for another in the plan, and the newcomer finds the group through the members that stay. With one replica none
stays. So a second node, merely added to a cluster of one, left the root group stuck for good, with its data sound on the first. This
was found by accident, in a test that wanted a cheap cluster. A group of one now moves in two steps: the plan has both nodes until both
vote, and then the newcomer alone. A list of outgoing members in the catalog would also have done, but every client of a shard would have had to read it.

## Third round: a shard on each of 216 machines

**The question.** A push is now one call and one round, and each machine leads a shard. That has run on 24 machines at most. Do pushes into one repository
reach 80% of linear from 9 machines, on 216 machines of two cores? And if a zone is cut off and then dies under load, is every acknowledged push there
afterwards, with no wrong answer meanwhile? One machine cannot say: 48 idle nodes already take six of its cores.

### What grew with the cluster

We first counted on 48 nodes of one machine, each with its own address, and read every loop over nodes or shards. An idle node's calls were flat, at about 15 a second.

| What grew | Change | What it gained by itself |
|---|---|---|
| Every gateway read each new pack of trunk from its three holders, 5 to 10 times a second | Cells of √*n* gateways share those reads | 7 reads for 49, in a test |
| A call slower than 100 ms began a search, of three reads. In a large cluster no two calls share one | None until 400 ms, while the leader answers pings | 1 search for 20, in a test |
| Slots migrated between one pair of shards at a time | Up to 32 pairs | From 100 shards to 200 in at most 8 steps, and not over 100. From 12 to 30, 5.5 s for 6.7 |
| Each dead peer was dialled ten times a second | 100 a second for all | Not measured. With 16 dead, dials still took 1.5% of a core |
| Each move to the bucket made two calls at the catalog's leader | [Renewals are spaced](sharing-catalog-changes.md#ten-changes-a-second-were-still-too-many) | 359 moves a second for 148, on 18 nodes |
| Readiness asked every shard; each worker ranked every node for every shard; the controller planned each second | 16 shards; only the members; once for each catalog | Half the workers' pings; 70 ms a second at 1,000 nodes |

**That was not enough, and one machine could not have shown it.** With those changes, 126 machines of two cores collapsed under the whole target. In 11 s they made 99,000 searches,
which were three quarters of all plain reads. A third of the pushes were not forwarded to their leaders, and as many packs were not sideloaded. We take it that busy peers
were judged down. By arithmetic there were also as many pings as calls. All of these cost little on a few links, which calls keep warm and where they share a search. So a node now
doubts ten living leaders a second at most, and the more peers it waits for, the later it pings each.

Left as they are:

- **256 shards.** Past 256 machines some lead none. A branch's owner is its leader, so it always has the record. One shard for each of 1,000 machines would have one slot or two,
  and a full listing would ask four times as many.
- **4,096 partitions of the index.** Among 1,000 nodes the fullest has about twice the mean. To change that moves every entry.
- **The quotas' tally,** which takes a call a second from each gateway, and only if a quota is set.
- **The mesh.** Among 48 nodes its buffers were about 4 MiB of a heap of 47.

### The run

**It reached 64% of linear and 15,375 pushes a second, against aims of 80% and 30,000. The zone's loss broke no promise that the generator checks.**

These were 216 machines of two cores in three zones, at `3919b055`, with `--grace 30s --cache-memory 1024` and 500 idle branches for each. The cluster was founded in about 6 s.
Each of 24 generators of eight cores sent to every node:

    coppice bench URL... --clients 288 --users 3600 --fetches 0 --trunk 0 --queue 16.7 --warmup 15s --duration 20s

Machines differ from day to day, so the baseline is the same machines, afterwards, as 24 clusters of nine. Each had one generator and `--queue 400`. Each column is one run.

| | 24 clusters of 9 | One of 216 | The same, half the clients |
|---|---|---|---|
| Pushes a second | 23,957; 873 to 1,112 each | 15,375 | 12,975 |
| Push p50 and p99, ms | 226; 901 | 287; 1,998 | 166; 976 |
| Missed, after the warm-up | 0 of 479,240 | 1 of 308,169 | 0 of 260,126 |
| CPU for a push, ms: Coppice; the rest, mostly the tunnel; taken by the host | 7.5; 5.8; 1.6 | 10.4; 10.1; 2.9 | 11.9; 11.5; 2.7 |
| Calls; pings, for a push | 9.5; 0.5 | 11.6; 1.3 | 13.3; 1.3 |
| Of those calls: writes of the index; relayed reads of trunk | 1.6; 0 | 2.7; 0.7 | 4.2; 0.9 |
| Swaps in a log entry | 2.7 | 1.8 | 1.5 |
| Largest node: GiB; open files | 0.9; 212 | 0.9; 1,191 | 1.0; 858 |

- **No one place is the limit.** The median machine was full. Trunk's leader served 925 reads a second, and was no busier than that. No node served 200 reads of packs a second.
- **Three fifths of the extra CPU is outside Coppice,** and follows packets: half as many TCP segments again, for a fifth more calls. We take it that among nine machines calls
  share packets and acknowledgements, and among 216 they do not. The largest rise inside was 0.6 ms in writing segments. That may be the first touch of pages, as this run came first.
- **The cures for the collapse held.** There were 0.15 searches for a push, and not three, and 3% of packs were not sideloaded. But this load waits for its answers, and that one did not.
- **Leaders still change on full machines:** members saw 19 changes a second, and 35 among the small clusters. Each node judged about 60 peers slow in 40 s, and took nearly all of that back.
- **412 pushes missed in the warm-up.** The timeouts that we looked at were all at one gateway. Four pushes of the next warm-up were shown no commit that their clone had. We do not know why.
- **It is fewer than the 20,220 of `7a44405` on 213 machines,** and nine took 1,700 then. The fourth round found that this was the machines.

A push still makes two reads of hints, a read of its branch with a call for terms, and nearly three writes of the index, each to a peer of its own. To reach 80%, those must go to fewer peers.
One way is a few large gateways in front, which [held the whole target](full-size.md) where 126 small ones had collapsed.

**The zone.** The same cluster took 3,000 pushes a second with a fetch each, for a minute, with `--audit --keep 0.5`. At 20 s, 72 machines were cut off from the others, while clients
still sent them a third of the load. At 35 s they were killed, and their folders deleted.

| | |
|---|---|
| Wrong answers | 0 |
| Branches that were as acknowledged afterwards, each fetched whole, or absent if deleted | 45,636 of 45,636 |
| Pushes missed through the lost zone; through the others | 19,540; 0, of 165,803 in all |
| The p99 of a second, ms: before; in the 5 s after the cut; once the zone was dead | about 100; 400 to 1,100; 120 to 330 |
| The longest push that succeeded | 4.6 s |

`fsck` then checked only 3,000 refs in the 25 s that we gave it. We did not restart or replace the zone.

## Fourth round: count the packets

### Had a push got dearer?

Nine machines of two cores took 1,700 pushes a second at `7a44405`, and 1,000 at `3919b055` on another day. One machine could not say whether that was the code, since the tunnel is half of the bill.
We suspected thinner batches, spare threads and sideloads. **It was the machines.** Three builds ran in turn on the same nine, each with its own generator, 288 clients and the load above, for 16 s after 9:

| | Pushes a second | p99, ms | Coppice's CPU for a push, ms | Packets |
|---|---|---|---|---|
| `7a44405` | 1,128, 1,130, 1,160 | 675, 477, 496 | 6.3 to 6.6 | 31 to 32 |
| `2f65cbc` | 805, 762, 819 | 746, 769, 754 | 9.2 to 10.5 | 38 to 39 |
| `b605db86` | 1,165, 1,260, 1,168 | **966, 703, 731** | 6.3 to 7.2 | 27 to 30 |

A first run, of `7a44405` on untouched memory, gave 1,009. The tail at saturation is longer than it was. Every machine now leads a shard, and a commit took 240 ms on the slowest, against 18 on the median one.

### Which packets can a large cluster do without?

Most of the extra ones are sent only when machines are full, so we counted on 72 of them, with `b605db86` and the switches of `98727a58`. Each row is one run, counted at the servers for 12 s, for a push.

| | Pushes a second | CPU, with the tunnel's, ms | Packets | What it removed |
|---|---|---|---|---|
| Eight clusters of nine, first and last | 8,520; 8,450 | 12.6; 12.7 | 28; 28 | |
| One cluster, twice | 6,160; 6,440 | 16.7; 15.9 | 43; 41 | |
| Later pings, and one doubt a second | 6,530 | 15.8 | 40 | Pings: 0.8 to 0.35 |
| Leaders collect the terms of every read | 6,740 | 15.4 | 40 | Calls for terms: 1.2 to 0.6 |
| The indexer runs half as often | 6,120 | 16.6 | 42 | Writes of the index: 2.4 to 2.2 |
| Log entries 60 ms apart | 6,480 | 16.0 | 41 | Appends: 1.1 to 0.9 |
| Slow leaders are kept | 6,380 | 16.3 | 42 | |

Four machines' counts were lost for the last three rows and the last baseline, whose rates are scaled up from 68. **Each trial removed what it aimed at, and none moved the rate by more than two runs differ.**
A trial that sent a push's entry of the index lazily was wrong, and made more calls.

- **A packet costs 0.27 ms, at both ends together:** 0.18 in the tunnel, and 0.09 in Coppice. That is the slope between nine machines and 72, where bytes hardly differ. So packets are three fifths of a push even on nine.
- **A call on a quiet link is three packets, and on a busy one about two.** TCP acknowledges a reply by itself unless another call follows within 40 ms. Among 216 machines a link has three calls a second.
- `TCP_QUICKACK`, cleared after each read and write, took a model of such a link from 3.2 packets a call to 3.0, and one of Raft's streams from 2.0 to 1.6. That is about 5% of CPU here for a system call a message.

### Again on 216

**The question.** Pings, doubts and the indexer's calls were a larger share among 216 machines than among 72. With those cut, how near to linear is that cluster, and does it still lose a zone without a wrong answer?

**It took 21,100 pushes a second, which is 66% of linear. Both aims are still missed, so we did not try 1,000 machines.** Most of the rise from 15,375 came with twice the clients:
32 a machine had filled neither size. At 32 the share of linear fell, from 64% to 62%, as nine machines gained more than 216.

The build was `4c68f13b`. It pings later, doubts one leader a second, leaves terms to leaders while replies queue, and feeds the indexer every 13 s, not 5. The load was the third round's, from generators of six cores.
Each row is one run. On 216 the run with 64 clients followed that with 32 in the same cluster.

| Clients a machine | | Pushes a second | Missed | p50; p99, ms | Mean advertisement; rest of a push, ms | Packets | CPU, ms: Coppice; the tunnel and the rest; the host's; idle |
|---|---|---|---|---|---|---|---|
| 32 | 24 clusters of 9 | 26,533 | 0 | 205; 776 | 95; 112 | 26 | 6.6; 5.3; 1.3; 2.8 |
| | One of 216 | 15,975 | 1 | 323; 1,089 | 268; 88 | 44 | 9.0; 9.0; 1.4; 9.3 |
| | The same, and relays back off | 16,456 | 0 | 308; 1,227 | 221; 104 | 42 | 8.8; 8.7; 1.6; 7.0 |
| 64 | 24 clusters of 9 | 31,790 | 0 | 354; 1,179 | 161; 191 | 23 | 5.7; 4.6; 1.4; 1.7 |
| | One of 216 | 18,553 | 24 | 543; 2,163 | 494; 159 | 41 | 8.1; 8.2; 1.7; 7.3 |
| | **The same, and relays back off** | 21,123 | 10 of 423,500 | 482; 2,142 | 324; 205 | 39 | 7.5; 7.6; 2.1; 3.7 |

Generators began up to 4 s apart, which flatters the large cluster. For 12 s of the last row its servers counted 20,662 a second, and 64%. Its misses were timeouts and shards that did not answer.

Three of the last row's pushes were not shown their own branch. We put that down to a late index, from reading the code and with no trace of them.
A push is answered once its hint has had 250 ms to reach a quorum, and a read makes do with one node after 2 s. The p99 of a push was 2.1 s.
A silent shard is not the cause, since its hinted refs are shown as unread. Hints are promised only while the index answers in time, and such a push overwrites nothing.

**Trunk's leader was the limit after all.** Advertisements were slow on every node, while a third of the cores idled. That leader was one of the slower machines, and served 900 reads a second however late it answered.
Reads of hot keys back off, but not if another key comes with them, which we take to be the case for a fetch of trunk. We had seen that gap on 72 machines, and wrongly judged it too small to matter.
A relay now waits as long as its last trips took, up to 100 ms. The leader then served 250 reads a second. The price, where 48 or more gateways are far apart, is half a trip for a busy relay's readers.

**Where the rest goes,** for the 7.5 ms by which a push is dearer than among nine:

- **4.8 ms is work, of which 15 more packets explain 4.1.** There are only 1.1 more calls. But hardly any stay on their node, share a packet or carry an acknowledgement, and a log entry has 2.2 swaps, not 3.5.
  Four of a push's calls go to the index, each to a node of its own. If a partition lived on one shard's nodes, the second copies could share busy links, for a trip more. That was not tried.
- **2.0 ms is idle cores.** A read of trunk is three hops and three rests. And clients spread their pushes evenly, so the slowest machines hold them up: a commit took 1.4 s on one, and 46 ms on the median one.
- **0.7 ms is taken by the host.**

Tokens that cannot move trunk do not read it. We meant to measure that with `--fleet minted`, but every generator mints at its first URL, and one node had not served 86,400 users in the minute that we allowed.

**The zone** was lost as before, from the last row's cluster: cut off at 22 s, and wiped at 36.

| | |
|---|---|
| Wrong answers | 0 |
| Branches that were as acknowledged afterwards | 75,694 of 75,694 |
| Pushes missed through the lost zone; through the others | 19,797; 0, of 164,892 in all |
| The p99 of a second, ms: before; in the 5 s after the cut; once the zone was dead | about 90; 550 to 1,100; 80 to 190 |
| The longest push that succeeded | 4.5 s |

## Finer points, as built

| Every node wants | What bounds the load on the few |
|---|---|
| Trunk's tip, and the listed refs | Relays make one read for many gateways. |
| Each new pack of trunk | From 48 gateways on, they form cells of √*n*, in which one reads each block for the others. |
| Changes of the catalog | Joins and renewals are made ten times a second among ten nodes, and once a second from 100 on. |
| A slow shard's successor | While the leader answers pings, a node searches only after 400 ms, and ten times a second over all shards. |
| Signs of life | Pings are spaced by the number of peers that a node waits for, or for a slow peer by the number of nodes. All dead peers share 100 dials a second. |
| Quota levels | Nothing: one node takes a report a second from each gateway that is counting. |

## Fifth round: with rows, and no index

**The question.** The index made four of a push's calls, each to a node of its own, and it is gone. Rows and names took its place, and have run on 48 nodes of one machine at most.
Do 216 machines of two cores now reach 80% of linear from nine, and what gives way first? One machine cannot run that many under load.

**Midway, at `32d3a8d2`, they took 14,300 pushes a second, which is 60% of linear.** The load was the fourth round's, with 64 clients a machine. Each column is one run. We lost the generators' files, so waits are the median generator's, and the rest is from the servers.

| | 24 clusters of 9 | One of 216 | The same 216, at the whole target |
|---|---|---|---|
| Pushes a second | 24,018 | 14,300; 0.2% missed | 3,030; none missed |
| Push p50; p99, ms | 500; 1,400 | 630; 4,200 | 140; 900 |
| Cores of 432: Coppice; the tunnel and the rest; the hosts'; idle | 183; 116; 56; 72 | 157; 124; 65; 81 | 108; 93; 63; 161 |
| Calls for a push, with any fetches | 14.8 | 16.8 | 41 |
| Mean advertisement; rest of a push, ms | 284; 218 | 478; 337 | 99; 61 |

The hosts took half of about twenty machines, all along. Their shards took 300 to 1,100 ms for a commit, against a mean of 60. A push now waits for its caller's rows and names as well as its branch, so it meets such a shard three times as often.
Where a slow leader was replaced, its successor led two shards, and was then as slow. Nodes judged a peer slow, and took it back, over 14,000 times.

**The question, again.** Since then names share the rows' read, links gather frames, and a leader that is only busy stays. Do those close the gap between nine machines and 216?

**At `9c09da80` they took 16,500, which is 63% of linear. Both aims are missed, and the fourth round's 21,100 is not matched,** though that was on other machines, where nine took a fifth more.

| | 24 clusters of 9 | One of 216 |
|---|---|---|
| Pushes a second | 26,263 | 16,469; 51 of 331,000 missed |
| Push p50; p99, ms | 419; 1,704 | 605; 2,319 |
| Cores of 432: Coppice; the tunnel and the rest; the hosts'; idle | 190; 103; 54; 80 | 157; 122; 56; 92 |
| For a push: Coppice's CPU, ms; the tunnel's; calls; pings | 7.2; 1.9; 12.3; 0.1 | 9.5; 3.5; 13.5; 0.5 |
| Mean advertisement; listing; rest of a push, ms | 216; 88; 209 | 403; 370; 238 |
| New leaders a second, as members saw it | 1.1 | 4.9 |

Calls hardly grow, but each needs packets of its own, as before. The reads that wait for trunk grew most: a listing took four times as long, and a landing 3.4 s.

**The generators counted 25 wrong answers, with no fault given.** In each, an advertisement showed the pusher's own branch at the id of all `f`, which stands in for a tip that cannot be read.
So a gateway had given up on a shard that was only slow. Such a push changes nothing, and no stale tip was shown. Midway's count was cut off with its output.

## Sixth round: towards 1,000

### A herd at the founders

We started 300 processes on a machine so busy that each had a twentieth of a core. They founded no cluster in 150 s: the three founders took two minutes to elect a leader.
Each node that waits shook hands with every founder twice a second, and then asked each as often who leads. Among 1,000 that is 2,000 handshakes a second for a founder, or two cores.
Every node searches in the same way when the catalog group loses its leader.

Past 100 nodes, both pauses now grow with the cluster, and have jitter. The leader was then elected in 25 s, and all 300 had joined after 95 s. **They were still not ready at 150 s:** the starved leader kept losing its place.
Each is one run, and the machine's other load was not the same. So one machine could not count what grows past 216 nodes, and we put 1,000 processes on the next 216 machines instead.

### On 216 machines

**The questions.** A slow shard is no longer shown as unread. Are the wrong answers gone from 216 full machines, and what keeps them from linear? One machine cannot run that many under load.
And before we borrow 1,000 machines: do 1,000 nodes, four or five to each of these, found a cluster, what grows at each, and do they carry load through the loss of a zone?

**No answer was wrong in 483,499 pushes. They took 19,300 a second, which is 62% of linear, so both aims are still missed.** The build was `4efef1a8`, and the load the fifth round's, from generators of four cores. Each column is one run.

| | 24 clusters of 9 | One of 216 |
|---|---|---|
| Pushes a second | 30,996; 906 to 1,575 each | 19,324; 19 missed |
| Push p50; p99, ms | 364; 1,383 | 467; 3,286 |
| Cores of 432: Coppice; the tunnel and the rest; the hosts'; idle | 198; 120; 34; 79 | 165; 142; 45; 79 |
| For a push: busy cores' time, ms; Coppice's part | 11.4; 6.4 | 18.2; 8.5 |
| Calls; packets that servers sent | 12.1; 23.6 | 13.8; 51.5 |
| Mean advertisement; listing; rest of a push, ms | 204; 90; 185 | 316; 152; 314 |

**Packets are the whole gap.** As many cores idle in both, and 28 more packets at the fourth round's 0.27 ms are 7.5 ms, against the 6.8 that we see. Among nine machines a call shares its packets, and among 216 it pays for its acknowledgements too.
To reach 80% a push may send 35. That takes five calls fewer, or a transport in which a reply is its own acknowledgement. We built neither. The misses were timeouts, but for one refusal for overload and one unknown outcome.

**The 1,000 nodes were ready after 71 to 74 s, where 216 take 7.** We had allowed 70 s, so our script gave up, and they carried no load. The cluster was then healthy, with 256 shards.

| What grows | Among 1,000 |
|---|---|
| A founder's machine, while they join | Full. A change of leader brings it 1,000 searches and polls, and 500 introductions a second until the nodes follow again |
| The catalog group's leaders | About 20 in 70 s. Members set out 16 times to replace one that was slow only because it led |
| The leader, once idle | 200 polls a second, and a tenth of a core. Each change costs 1,000 more polls |
| Memory of an idle node; of a founder | 200 MiB; up to 930 |
| `coppice status` | 4 to 8 s, with eight asked at once. The leader was replaced again meanwhile |

We could keep a slow catalog leader in a large cluster. But a bad disk there would then slow every revocation, so we left it, and give the founders more cores.

### On 1,000 machines

**The question.** Coppice is meant for up to 1,000 small machines, and no load has met more than 216. There nearly every call has a link to itself, and only one machine in four leads a shard.
Do they found a cluster, carry the target, and keep every acknowledged branch when a zone is cut off? Fewer machines have too few cores for 1,000 nodes at that load, and share their links. We take one core for each, but for the founders.

**We were refused them:** the pool gave no cluster of over 500 that day. So 1,000 machines remain untried. We took the 500, as 494 servers of two cores and six generators, and ran 1,000 nodes on them, two to a machine.

**Through all 1,000 gateways the cluster collapsed. Through 216 of them it carried the target, and lost a zone with no push lost.** The build was `5198fc77`, with `--grace 30s`, and the load [the usual one](whole-target.md#set-up). Each row is one run, in this order.

| | |
|---|---|
| From start to ready, with founders of four cores: half; 90%; the last | 20.9; 21.3; 21.8 s |
| Twelve writers make 3 million branches, 500 to a push | **Eleven were refused within 20 s,** as "part of the cluster cannot be reached". We did not trace that, nor count what they had made. So the runs had somewhat over 260,000 branches |
| The target through all 1,000 nodes, from cold, for 50 s after 30 | **Two generators could not start. The other four missed 70% of their pushes and 94% of their fetches, and counted 97 wrong answers** |
| The target through 216 nodes of two zones, for 30 s after 20 at a quarter | Five generators missed nothing, with a p50 of 110 to 217 ms and a p99 of 423 to 1,342. The sixth fell behind by itself, and missed 704 pushes and 799 fetches |
| Half the target through those, for 45 s. The third zone, with trunk's leader, was cut off at about 7 s | No push or fetch missed, and no answer was wrong. The p99 of a second was about 200 ms before, up to 3.1 s in the next ten, and 0.5 to 1.1 s by the end |
| The audit, with that zone still cut off | 31,821 of that run's 31,821 branches were as acknowledged, each fetched whole |

[The collapse](bugs/many-gateways-swamp-trunk.md) was of trunk's shard alone, and ended with its load.

**79 of 308 landings missed without the zone,** as they were shown no commit that their clone had. By reading, the notes of what they had been served were in that zone's cache, and the generator knows only the commits of trunk from its own run. A full clone would have had a sample.
