# A simulation of whole clusters

## The problem

`make faults` runs real processes on a real clock. Its time limits fail on a busy machine, so a missed limit said little, and three rounds put such misses down to full cores.
Each fault there also lasts seconds, until the majority has shown that it works. No run tried a cut that ends just before a timeout, or just after.

A trial ran whole nodes in a `testing/synctest` bubble, with cuts only. It needed a dialer passed through five packages, a `linkname` and a linker flag, and it could neither pause nor kill a node.

## How to run many nodes in one process

| Option | Pause and kill | A mutex held across a wait | Change to the product | Cost |
|---|---|---|---|---|
| Plain Go, with channel locks | No. A "paused" node's timers fire, so it steps down as if it were cut off. A "killed" node shuts down in order. | Stops the clock, also in etcd and Pebble, whose locks are not ours | A dialer in every package that dials, and a rule for every future lock | None |
| A `linkname` to the runtime's table of idle waits | No | Passes | The dialer | A linker flag |
| A process and a bubble for each node, kept in step | Kill only. A bubble's clock cannot jump past a timer. | Stops the clock | The dialer | An exchange between processes for each packet |
| **Go's source, patched by `-overlay`** | **Yes** | **Passes** | **Four globals** | A second build of everything |

I built only the last. The others are reasoned, but for the trial, which was the second.

The patch is thirteen small edits and about 130 added lines. Each goroutine belongs to its parent's process, and one that wakes in a stopped process is parked again. A kill is a stop that never ends.
Since `net.Dialer`, `net.ListenConfig` and `fsync` are replaced below everything, etcd's own dialer runs, and a new package needs no seam. The test builds that program and runs itself in it, so plain `go test` works, and so does `-race`.
Each run would have needed a process of its own anyway, since a bubble cannot end while a killed node's goroutines remain.

**What it costs.** The first build compiles everything again: 9 minutes of CPU on a busy machine, and then a link. A new release of Go may move a line, and the build then names the edit.
The go command refuses to overlay a toolchain that it has itself downloaded into the module cache, so Go must be installed. A killed node's memory is never freed, which is 25 MB of live heap each time.

**What nodes must not share.** Cluster time, the strain, the failing tasks and the phase of the beats are now a `process.Var`. Without the last, every node's Raft would tick at the same instant.
The two measures of the real machine's cores are off. Admission's pools and the lobby stay shared, since no request here is large or waits for a core.

## Lengths

The plan was a length just under and just over each of the timeouts. But what a fault meets is a sum of them, offset by the phase of a ticker, and hundreds of waits have no name.
So the lengths are a geometric series, 10 ms to 20 s in steps of a quarter, from a start that the seed decides. That is 35 or 36 lengths, and the list needs no upkeep.

## Bugs that were put back

`make simulate-bugs` edits one line of the server for each, and plays short games until one breaks a rule that the bug should. Each is on three nodes, and its CPU includes reading everything back.

| Bug | A game | Found in game, in each try | A game's time: simulated, CPU | By |
|---|---|---|---|---|
| A stale read: a leader does not confirm its term | 4 pauses | 1, 1, 1 | 30 s, 10 s | `linearizable` |
| A skipped gate: an old disk votes at once | 3 amnesias | 1, 1, 1 | 50 s, 17 to 46 s | `linearizable`, `saved`, `logged` |
| An early acknowledgement: no quorum is awaited | 4 cuts | 1, 1 | 30 s, 10 s | `linearizable`, `logged` |
| One copy of a pack is taken for a quorum | 2 disks that fail large packs, then the third is wiped | 1 | 42 s, 37 s | `saved` |
| "Unknown" is told as "nothing changed" | 4 one-way cuts | 1, 2 | 35 s, 11 s | `linearizable`, `logged` |
| [A swap in doubt outwaits its shard](bugs/swap-in-doubt-outwaits-its-shard.md) | 4 cuts of 10 s | 4, 1 | 64 s, 15 s | `refusal` |

**What failed.**

- At first the early acknowledgement broke none of its rules in ten games. At 20 requests a second, of 8 ms each, a fault seldom falls inside one. So 24 more now begin in the 10 ms before each fault, and the first game found it.
  A burst has more of the pushes that are not forwarded, and that is what showed the bug of twins.
- Three other edits were never found, and were dropped. I did not trace why, so each may be harmless or may be a blind spot: a write quorum of one for packs (3 games), a lost swap that the shard client calls unavailable (30 games),
  and the undoing of [another timing bug's fix](bugs/push-hangs-when-its-leader-dies.md) (19 games on six nodes). The last did break `failover` once, but in 0.14 s, as the bug of twins does, and not in 5.
- The quorum of one was traced later. The rule on zones still asks for two copies, so both must go. And the games wrote no large pack, while a small one travels with its swap, or ahead of it on the same link.
  Four games that cut a gateway off from all but a leader found nothing. With large packs, and disks that fail only those, the first game did.
- The swap in doubt was "found" at once by a first form of its rule. But so it was without the edit. The rule now takes only deletions that end in doubt, and 16 cuts without the edit broke it never.

## What it found

No loss and no wrong answer, in about 100 games at several commits. The whole matrix has yet to run at one commit: the singles and pairs of five replicas have not run at all.
It found [a member that stops during a failover](bugs/missing-sideload-stops-a-member-in-a-failover.md), [a push that a failover leaves in doubt](bugs/twin-leaves-a-failover-in-doubt.md), and [one that takes 9 s to fail](bugs/cut-off-node-waits-once-for-each-step.md).

I took waits of up to 3.7 s through healthy nodes for a slow failover, and wrote a test that showed one. They were refs that took a folder's name. That waits for a new epoch, and epochs are 2 s apart with or without a fault. `failover` now allows for it.

Two waits are not promised, have no rule, and were not traced. While a node's calls lost their replies, a push through another waited 9.1 s. While a node was unreachable, one failed after 4 s.

## Cost

One core simulates about 4 s of three nodes in a second, or 1.4 s of six with tiny limits. The profile is flat, and is the nodes' own work: the network's reads take 4%.
A game of the matrix takes 20 to 135 s of CPU on three nodes, and 60 to 400 s on six. There are 32 games for each of three shapes.
With `-race` the short games pass, and cost 12 to 15 times as much, so `make test` runs them without it.
