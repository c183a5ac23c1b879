# Calls between nodes

**Problem.** A push makes about eight calls between nodes, within a budget of 2.5 ms of CPU. It also has to know
whether a call that failed can have run (I3), which gRPC's `Unavailable` does not say.

| CPU of both ends, µs a call | ours | gRPC 1.83 |
|---|---|---|
| 200 B, one caller | 87 (83-90) | 235 (222-249) |
| 200 B, 32 callers | 40 (32-41) | 92 (63-105) |
| 20 KiB, one caller | 199 (193-200) | 333 (277-355) |
| 20 KiB, 32 callers | 124 (109-140) | 196 (158-197) |

Medians and ranges of three runs on an idle 32-core EPYC virtual machine, over loopback with mutual TLS and a
deadline. gRPC had a raw codec, stream workers and large fixed windows. Commit 9575e50 has both:

    go test -run xx -bench . -benchtime 15000x -cpu 4 ./internal/cluster/rpc

**Chosen:** ours, which saves some 0.5 to 1 ms a push by this table. Most of what is left is system calls and
waking threads.

**One connection or two.** The plan was one, with large messages cut into frames that small ones could overtake.
But nothing overtakes the megabytes that are already in a socket's buffer, so large messages got a connection of
their own. That was reasoned, not measured.

**Errands.** At first each copy of a pack or hint had a goroutine, a context and a timer at both ends. `Start`
has none of them: the reply runs a function on the connection's reader. See [pack-nodes.md](pack-nodes.md) for the
gain. Yielding before each write, as gRPC does to gather more frames, gained nothing there.
