# Failover under load

## Problem

At 3,000 pushes a second, cutting one of nine machines off for 4 s made 1,462 pushes fail as overloaded, and they were
still failing 16 s after the fault. Killing or freezing the same machine did much less harm.

All figures are from nine virtual machines of 8 cores, with two more for `coppice bench --users 22500 --fetches 0 --trunk 0`,
which pushed through six. The other three, one shard's members, were cut off in turn for 4 s, 12 s apart. Each node's
metrics were read twice a second. The network is tunnelled, and the processors vary from one cluster to the next.

## Finding it

With 72 cores at 3,000 a second nothing failed, and the longest wait was 0.9 s. The first report had 48. At 4,200 a
second, with one slow machine among the nine, the failure came back: 7,111 pushes missed, and waits of 5 to 6.7 s
lasted to the end of the run, 20 s after the last fault. The metrics showed two things that should not have been there.

**Nodes that had suffered nothing were fetching hints,** up to 5,000 sets a second, for as long as the run went on. A writer
whose call to a node failed told that node to catch up. A writer that is itself cut off fails with every node, and so told
them all. Each then compared every shelf, and since shelves change all the time, fetched most of them whole. Until it had, it
counted for no read, so by the code each advertisement asked all nine nodes in place of two. That is why a cut was worse than a freeze.

**Every refusal came from a shard's lane, and none from the node's.** Three shards' lanes had a quarter of the slots each,
so together they could not fill the node. Advertisements were served at once, and the pushes that followed them
stood 5 s in a shard's queue and were refused with their packs sent. The design is to refuse at the advertisement. The
benchmarks of overload had one shard, for which there is no such lane.

**Wrong guesses.** The 5 s that begun work may wait was the symptom, and is unchanged. The timeouts of a push mostly run
side by side from the moment of the fault, and only one pair added up (below). Pack stand-ins played no part: the whole run used 30.

## What changed

**A writer sends again what a node missed** (`hint/arrears.go`), so the cost follows the length of the fault and not the
size of the store. Catching up remains for restarts, and for more than a minute or 8 MiB of arrears. The price is
that a node no longer knows that it is behind. So each writer that owed it something reads from a quorum until 5 s after it
has repaid, by when the others have too. Letting the node doubt itself whenever it is repaid was not built: a writer that was
cut off repays everyone, which is the same fault again.

**A shard may take half of the slots, and begun work goes first.** Both are needed. In
`TestOverloadOfSeveralShardsRefusesNoPushThatWasAdvertisedTo`, of 4,000 pushes at twice the capacity:

| | refused after sending a pack |
|---|---|
| a quarter, begun work first | 2,474 |
| half, in order of arrival | 1,206 |
| half, begun work first | 0 |

The priority is within a credential, so no one starves others' advertisements by sending only pushes. Two dead shards
can now fill a gateway until their calls time out, where it took four.

**A swap leaves a silent leader as soon as there is another.** It used to give the old one a further 250 ms to show that
it still ran, after an election that only its silence had caused.

Six cuts at 4,200 a second, one run of each build on the same machines, which were quicker than those above:

| | failed | longest wait | sets of hints fetched |
|---|---|---|---|
| before (560be18) | 0 | 0.99 s | 95,974 |
| after (9267d1c) | 0 | 0.93 s | 0 |

So that pair shows that the cause is gone, and not that it cures an overload: these machines had room for it.
[fault-runs.md](fault-runs.md#failover-at-3000-pushes-a-second) has the six cases at the target rate.

**Not done then: quicker elections** ([now done](#halving-the-wait))**.** A leader is replaced in 300 to 600 ms, and that is most of what is left. A shorter timeout
would have a busy machine depose sound leaders. If two members stand at the same instant the wait doubles, and could pass 1 s.

## A refusal in a rolling restart

With `--bucket-direct`, one push in a rolling restart was refused as overloaded after 5 s. Rolling restarts alone gave no
refusal, but every node had a stall of 1 to 3 s just after it started. Goroutine dumps at those moments showed all its pushes
in one place: looking for a delta's base on trunk, and opening trunk's packs from the bucket one after another. Pushes to a
busy branch queue behind such a one. In seed 45 the restart follows an outage of the bucket, when trunk has most packs.

A search that goes on past a pack that was slow to open now opens the rest at once. Five rolling restarts under the checker's
usual load, one run each on a busy machine: p99 865 ms and longest 3.2 s before, 303 ms and 1.7 s after. Warming the
cache before a node is ready was not built, as it would have to guess the repositories, and a node must start with no bucket.

That was not all: the whole of seed 45 still failed in one run of two, with 9 pushes refused. Fetches that had begun during
the outage ended up to 14 s later, all at one moment, with the bucket's error.

**Wrong guess: the bucket sits on old reads.** Reads were made again each second (commit 0a76690, since removed). The next
run failed too, and a log of every read over 1.5 s had none at that time. The errors that those fetches returned were 10 s old.
They wanted a commit by id, had failed to read the line that its hint named, and had gone on to the last resort: to
try every listed line, noting failures and carrying on. Each failure took a second, so they piled up for as long as the outage
lasted, and when it ended they all read every line. A search now sweeps no lines once the bucket has failed it. In the test
of 100 branches that is 1 failed read in place of 101. Seed 45 then passed, in one run on a very busy machine, and the longest wait
in its rolling restart was 2.0 s. In the three runs before it was 5.1, 6.7 and 8.1 s.

## A slow leader

Followers now do this: see [slow machines](slow-machines.md).

A leader measured itself four times, asked the others, and measured itself four times more, each as slowly as its links.
Now it asks after one measurement and goes on measuring meanwhile, for at least 500 ms and until after their answer.
`faultcheck run --nodes 5 --replicas 5 --seed 24 --faults slow-network --duration 1m`, one run each on a busy machine, counting
pushes through the other nodes:

| | it gives way after | longest wait, one slow node | unanswered, one slow node | two slow nodes |
|---|---|---|---|---|
| before | 2.8 to 3.8 s | 6.8 s | 7 | 5.5 s, 15 unanswered |
| after | 1.0 to 1.7 s | 2.6 s | 0 | 6.3 s, 6 unanswered |

Two slow members that are quick to each other are no better off: the second hears the silence first, and may win the
election, and then has to give way in its turn.

## Halving the wait

The target was met with little to spare, so `scripts/bench failover` was written to repeat the six cases on one machine. It gave
what the virtual machines had: 0.5 to 1.0 s for a leader, and 0.5 to 0.7 s for a frozen or cut-off pack node. By the code, two waits make up most of that.

**A leader costs an election,** 300 to 600 ms. Halving Raft's timer was not built: heartbeats wait behind the leader's fsyncs, so
a slow disk would depose it, and the random half of the wait would stay. A call needs no disk. So a follower calls a leader that has been quiet for 80 ms,
and after 80 ms more tells Raft to forget it (`quorum/vigil.go`). Members then stand 40 ms apart, in order of id, in place of
at random. One follower's mistake costs a refused pre-vote. In 35 s at 1,500 pushes a second, on 10 cores with a load average of 135,
the three gateways' members suspected no leader, nor did they in any run at 3,000.

**A pack node costs its home's 400 ms,** after a view's 50 to 100. Pack writes never waited, since two of three confirm. A gateway now leaves
a home as soon as that is unhealthy, which is after 150 ms and not 300 to 375. To keep that from being a false alarm, a peer is not blamed
before it has been pinged; it used to be blamed for a pause of the caller's own. A landing queue is left in the same way, but after 400 ms,
since to leave one makes a later refusal "unknown".

[fault-runs.md](fault-runs.md#failover-at-3000-pushes-a-second) has the figures: the worst of 24 faults is 0.51 s. What is left is the election's 160 to 220 ms, and working off what arrived meanwhile.

**A wrong guess of the benchmark's.** It first dropped every packet of the victim's ports, and one cut cost 3.2 s, which is when TCP tries again. Linux gives
one port to several connections, so it probably cut a client off too. It now drops pairs of ports, and that has not recurred.

**Slow members.** The same `slow-network` command as above, counting landings too, one run each on a busy machine:

| | longest wait, one slow node | two slow nodes | unanswered |
|---|---|---|---|
| before | 6.1 s (a landing) | 4.0 s | 1 |
| with the vigil | 2.8 s | 4.1 s (a landing) | 2 |
| and landings that leave a silent queue, and 200 ms to a measurement of reach, not 400 | 1.9 s | 2.4 s | 0 |
| the same, with a measurement that times out counting as 400 ms | 1.9 s | 2.2 s | 1 |

The vigil should also keep a second slow member from winning, as its call to the first is answered, and it waits for Raft's timer. But that
did not happen in the run before either, so it is not shown. Followers could find a slow leader sooner than it finds itself; they cannot depose it,
since each late heartbeat makes them loyal again, short of forcing an election with no pre-vote. That was not built.

## A stall that was the test's

On two cores, `TestMigrationsSurviveACrashAtEveryStep` failed with "did not answer in time", and we suspected the quicker elections. But it
failed as often before them: 4 runs of 77, against 8 of 141. The test's network lost a call for good and carried later ones, which TCP cannot do.
If the cut healed before anyone took over, that call waited out its 4 s. With held calls delivered late, 203 runs of 203 passed.

Something like it can still happen between lanes. A scan or a large read whose own connection stalls, while the quick one to the same leader
works, is not sent again, and fails after 4 s. No test covers that.

## Busy leaders

When the whole target overloaded 126 machines of two cores, their members saw 677 new leaders in 11 s. One was for a silent leader and none for a slow one, so nearly all came of Raft's own timer, and of
handing the lead back. The median peer's replies then took 10 to 85 ms, and a slow peer's up to 390.

| Option | |
|---|---|
| A longer timer for good | Not built. That timer also ends split votes, and replaces a leader that answers calls but whose log hangs. |
| Slower ticks | Not built. A busy leader would send fewer heartbeats than a follower that is not busy expects. |
| **Count only some ticks towards an election, while replies queue** | Kept. The detector waits longer too, or it would depose the same leaders at 400 ms. |

The price is that a leader which does die on full machines is replaced after up to 0.9 s, and not 0.4.

## With a shard on each machine

`scripts/bench leaders` ran three times at `2e77160f`, on 20 quiet cores. [The page](performance-at-3e603e48.md#the-push) has the waits. In one run two landers, one during the freeze and one during the slow disk,
were advertised no commit that they had, so Git would have sent all of history. The cause was not shown. One suspect is that `Lister.haves` gives none if it cannot read trunk's record, and no samples if it cannot load them.

On a busy machine, one run each: at 2 pushes a second, so that most groups dozed, the longest waits were 350, 441 and 73 ms. With a disk that stalled for only 30 ms at a time, the longest was 381.

**Leaders still change on full machines.** With the longer patience, 216 of them saw 19 to 35 new leaders a second. In full clusters of nine, many were replaced as slow, which patience does not cover.

## Finer points, as built

A swap stays with the old member while that answers at
all, and is otherwise reported as unknown, for the push to resolve.

A leader that is not the member whose turn it is hands over once that member is well, so that each node leads its share.
