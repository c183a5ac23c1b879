# Writing to links, and the runtime's settings

**Problem.** At the whole target on 24 machines, the links between nodes took 12% of a node's CPU, and Go's scheduler as much again. The network's tunnel took a core of each machine besides.
A *unit* is a push and its five fetches. One packet in five was a bare acknowledgement.

## How it was measured

Two runs in turn differed by 20%, and the gains are of 3%. So a trial build had every node change its settings each second or two, by the wall clock and in a shuffled order, and log its CPU, packets
and latency for each phase. Root can set another thread's timer slack, so that could change too. Each figure is the median of 8 to 26 phases. Its error is one or two points of CPU, and five of latency.

These ran on the 24 machines, at 90% of the target, on the code of 0.5 with its bound on overload. The first row is as it was, except that links always waited 1 ms.

| Threads; slack; a link's wait | A unit's CPU, ms: the node's; the machine's | Sleeps | Packets | A push; a fetch, ms |
|---|---|---|---|---|
| 8; 1 ms; 1 ms | 14.0; 23.6 | 64 | 48 | 103; 155 |
| **A slack of 3 ms: kept** | 13.5; 23.0 | 54 | 48 | 99; 154 |
| **6 threads: kept** | 13.6; 22.9 | 59 | 50 | 105; 163 |
| 4 threads | 13.1; 22.1 | 46 | 46 | 122; 174 |
| No wait | 14.2; 24.3 | 62 | 61 | 92; 134 |
| A wait of 3 ms | 13.6; 22.4 | 68 | 42 | 109; 173 |
| Taking turns, for up to 8 ms | 14.0; 23.7 | 63 | 49 | 100; 143 |

Two spare threads are enough, and cost less than four. The two changes ran together only on three local nodes, at 500 units a second: 8.7 ms of CPU against 9.7, and a fetch of 11.8 ms against 10.8.
More slack has a price only on an idle node: at 100 units a second on three nodes, a fetch took 7.3 ms where it had taken 6.2.
Nodes with under six threads keep 1 ms, since an fsync holds its thread until the scheduler's monitor has looked twice.

## What was built

**A sender writes its own frame.** It encrypts the queue and tries one write that cannot block. What is long, or does not fit, is left to the link's goroutine. [We had turned this down](wake-ups.md#not-kept) at 1.7%, from a single run.

**The drum.** A busy link [used to sleep](cheaper-messages.md) before each write. Now a node's busy links write together, from one timer. Frames say how long they waited, so that no longer passes for queueing.
The wait can therefore grow with the queueing: beats are half of that apart, from 1.5 to 8 ms. A node that sends under 1,000 frames a second never waits, so a lone caller on a starved machine is not slowed for nothing.

| Three nodes at 500 units a second | CPU, against the first row | Packets with data | A push; a fetch, ms |
|---|---|---|---|
| The link's goroutine writes | | 23 | 12.3; 15.1 |
| Senders write, for calls | -4% | 26 | 9.4; 12.5 |
| **And for Raft** | -5% | 26 | 8.9; 11.6 |
| A beat each 2 ms, which wakes the links' goroutines | -11% | 8.6 | 27; 31 |
| **The drum writes** | -14% | 8.5 | 26; 30 |

A second run gave the third row only 0 to 2% of CPU, and 10 to 15% of latency. Three nodes have far busier links than 24, so the drum gains more here. It was not timed against the sleep that it replaced, except once side by side with too little queueing for either to show.

**Trims,** each by its share of the profile, and not timed: an eighth as many samples of the heap (0.5%), no closing alert to a client of TLS that has left (0.3% of an ordinary day, and two packets),
the date formatted once a second (0.2%), and a call's context that is no child of its link's (0.2%).

## What did not pay

| Option | Outcome |
|---|---|
| Profile-guided compilation | -1.6% and +2.0%, side by side with the plain build, whose two copies differed by 0.6%. A build took 14 minutes of CPU. Text is in huge pages already. |
| `GOEXPERIMENT=sizespecializedmalloc` | -1.8% and +1.5%. Allocation seems to wait for memory, and not for instructions. |
| Taking turns: a link that has written holds its frames until it has heard its peer | Linux acknowledges every second packet, so this saves those, and a lone call never waits. A model with random arrivals promised 1.5 times the saving for each millisecond. But real frames come in bursts. A replayed trace, and then the table above, showed little or nothing over a plain wait. |
| One connection for both directions | Not built. The replay gave 3% more packets with no wait, 9% fewer at 1 ms and 16% at 2. One broken connection would stop the calls of both. |
| Leaving a byte unread, so that a read sends no acknowledgement | Not built. By reading, the sender's probe for a lost tail would take its place. |
| Closing with the last answer | Not built. It saves Git one packet, and costs a handshake if the command has more to ask. |
| No read that finds nothing | Not built, for 1%. Go forgets a socket's readiness as each read begins, so to skip one can miss a wake-up. |

## What stands in the way

Frames are an eighth of the bytes allocated, and handlers keep them, so those fall only as messages shrink. A client's connection is at the fewest packets that Git allows, until an answer takes over 40 ms.
Handshakes are 13% of an ordinary day. Half of that is the key exchange, and the library has no way to make it cheaper but to weaken it.
