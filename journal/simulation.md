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

The patch is twelve one-place edits and about 100 added lines. Each goroutine belongs to its parent's process, and one that wakes in a stopped process is parked again. A kill is a stop that never ends.
Since `net.Dialer`, `net.ListenConfig` and `fsync` are replaced below everything, etcd's own dialer runs, and a new package needs no seam. The test builds that program and runs itself in it, so plain `go test` works, and so does `-race`.
Each run would have needed a process of its own anyway, since a bubble cannot end while a killed node's goroutines remain.

**What it costs.** The first build compiles everything again: 9 minutes of CPU on a busy machine, and then a link. A new release of Go may move a line, and the build then names the edit.
The go command refuses to overlay a toolchain that it has itself downloaded into the module cache, so Go must be installed. A killed node's memory is never freed, which is 25 MB of live heap each time.

**What nodes must not share.** Cluster time, the strain, the failing tasks and the phase of the beats are now a `process.Var`. Without the last, every node's Raft would tick at the same instant.
The two measures of the real machine's cores are off. Admission's pools and the lobby stay shared, since no request here is large or waits for a core.

## Lengths

The plan was a length just under and just over each of the timeouts. But what a fault meets is a sum of them, offset by the phase of a ticker, and hundreds of waits have no name.
So the lengths are a geometric series, 10 ms to 20 s in steps of a quarter, from a start that the seed decides. That is 35 or 36 lengths, and the list needs no upkeep.
