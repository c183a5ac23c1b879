# Wake-ups and packets

**Problem.** Work costs far more CPU in a half-busy cluster than at saturation: [a push alone](one-machine.md) cost 9 ms at 500 a second, and 4.2 at the peak.
A real cluster is half busy, and Go's profiler did not say where the rest went. `perf record -e cpu-clock -g` on nine half-busy nodes did:

| | Share of CPU |
|---|---|
| Go's scheduler, looking for work and going to sleep | 16% |
| Its monitor thread, `sysmon`, which is in no Go profile | 10% |
| Writing to other nodes | 7% |
| Allocating | 6% |
| Growing stacks | 3% |

Threads went to sleep 270 times for each push with its fetches. The monitor polls every 20 µs, and slows down only after 50 polls. But
whenever the whole process has been idle, the next system call starts it afresh, and a half-busy node is idle every few milliseconds.

## Timer slack: kept

Linux may end a thread's sleep late by its *timer slack*, which is 50 µs unless set. We ran six nodes on a machine of 32 EPYC cores, each
pinned to four, at `4eb1135` with `coppice bench --users 3000 --trunk 400 --rate 1000 --fetches 5` for 6 or 7 s, in turn.

| | CPU for a push and its fetches, ms | Push p50, ms | p99 |
|---|---|---|---|
| as it was | 14.3, 14.8, 14.6 | 9.2, 9.8, 9.0 | 28, 28, 24 |
| `GODEBUG=schedtrace=2000000000`, which keeps the monitor from starting afresh | 12.8, 12.8, 12.8 | 8.8, 8.3, 9.0 | 22, 23, 23 |
| the same with `GOMAXPROCS=6` | 14.3, 14.8, 14.6 | 8.0, 8.3, 8.7 | 22, 25, 24 |
| profile-guided compilation | 14.6, 15.1, 14.6 | 9.1, 10.0, 10.3 | 22, 27, 32 |

The second set ran on a host that was crowded in the first and last rounds.

| | CPU, ms | Push p50, ms | p99 |
|---|---|---|---|
| as it was | 15.2, 14.6, 14.5 | 19.9, 10.4, 18.1 | 69, 27, 46 |
| a slack of 0.3 ms | 13.4, 13.1, 13.2 | 15.7, 10.4, 13.1 | 39, 26, 33 |
| **a slack of 1 ms** | 12.1, 11.6, 12.0 | 18.4, 10.7, 12.5 | 45, 27, 36 |
| `GOMAXPROCS=3` | 13.5, 13.2, 13.6 | 17.3, 12.1, 14.5 | 51, 37, 42 |
| the same with 0.3 ms | 11.7, 11.7, 11.4 | 14.9, 11.7, 11.5 | 45, 38, 38 |

The monitor is also what takes a core back from a thread that waits for an fsync. With `schedtrace` it looks only every 10 ms, so on a disk that
syncs in 3 ms it would never do so. With slack it still does, within about 2 ms. That is too long for a node of one or two cores, so only
nodes of four or more take slack. Three was not measured with 1 ms, nor was a slow disk.

The price is that a timer may be a millisecond late. Side by side on a busy machine, at 100 pushes a second on three nodes, the median push
went from 5.9 to 6.3 ms, and its CPU from 13.1 to 10.2.

A thread may set only its own slack, and the monitor exists before any of our code runs. `syscall.AllThreadsSyscall` fails in a build with cgo, and
writing to `/proc` needs a capability. So a node sets its slack and then runs its own program again, which every thread inherits from.

Profile-guided compilation did nothing at saturation either: 3.13 and 3.09 ms a push, against 3.22 and 3.12, after a first round that was cold.

## Packets

Where the network is a tunnel on the same cores, a packet costs about 75 µs. An answer of over 4 KiB left in two or three writes, and a connection's first
request was acknowledged apart from its answer. With `TCP_CORK`, `TCP_DEFER_ACCEPT` and no quick acknowledgements, a push and its five
fetches on six nodes went from 189 packets to 177. On loopback their CPU did not change. Nine nodes then sent these, before fetches were made to need fewer calls:

| | With data | Bare acknowledgements | Opening and closing |
|---|---|---|---|
| Six clients' connections | 50 | 18, nearly all the clients' | 18 |
| Calls between nodes | 79 | 8 | |
| Raft | 7 | 7 | |

So the clients' part is at the least that Git's protocol allows, and only fewer calls can save more.

**That was true only of quick answers.** Linux sends a bare acknowledgement after 40 ms, and then stops holding them back. On 24 full machines a listing takes 80 ms,
so it cost one packet, and the request after it another. [`acks`](../internal/support/acks) saves the second, by one system call after a slow answer. No option saves the first.
On Raft's streams, which go one way, it took bare acknowledgements from 0.86 a message to 0.60 (six nodes, 150 pushes a second, one run each).
By arithmetic the two are up to 5% of the packets that the whole target sends.

Not built: dropping a heartbeat that follows an acknowledged append would save 1% more, but takes up the slack of the failure detector.

## Stacks

Growing stacks was 4.2% of CPU at saturation. One cause was a loop that copied a shard's table of 64 KiB, so that each goroutine which read a shard grew to 128 KiB.
The other was the depth of a push. We had [once tried](one-machine.md) growing each connection's stack at the start, and seen no gain in the noise. Judged by the
profile, the two changes together leave 1.9%.

## Not kept

Each ran on a busy machine.

- **Senders that write their own frames,** without waking the link's goroutine. It saved 1.7% in one run side by side, and nothing in
  `BenchmarkCall`, for 50 more lines that write to a socket behind the `net` package's back.
- **Running the caches' upkeep on the caller's goroutine.** Their share of CPU went from 4.7 to 4.2%, which is within the noise, and pushes would wait for it.

## Against the start of this work

Three nodes on 32 EPYC cores, in turn, with `scripts/bench peak --users 3000` and `scripts/bench fetches`, each with `--warmup 4s --duration 8s`.
The later commit also has the rewritten push, reads and fetch. In the first round the host was crowded and the machine's memory untouched.

| CPU, ms | `644e086` | `d81454f` | The same without slack | Aim |
|---|---|---|---|---|
| A push at saturation | 3.97, 2.95, 2.81 | 3.43, 2.95, 3.04 | 3.24, 3.17, 3.07 | 2.3: **missed** |
| A push at 500 a second | 7.75, 7.50, 7.34 | 6.01, 6.32, 6.32 | | |
| A small fetch, as a tenth of what ten add to that | 1.13, 1.22, 1.21 | 0.89, 0.90, 0.92 | | 0.8: **missed** |

**A push at saturation is no cheaper.** Threads seldom sleep there, and the collector is about 1%. What is left is spread thin: system calls 19%, checking
the pack 13%, allocating 9%, the scheduler 3%, and many smaller parts. At 500 pushes a second the median push waits up to 1.4 ms longer than it did.

## More threads than cores

On 24 machines at the whole target, Go's scheduler was never idle, though a node had only 1.8 of its 4 cores and the machine left 0.7 unused. A thread keeps its place in the scheduler for the first
2 ms of an fsync, and while the tunnel runs on its core. These are one run each of `d74412dd`, on the same machines.

| `GOMAXPROCS` | Half the target: p50; p99, ms | The whole | Server's cores: half; whole |
|---|---|---|---|
| 4 | 56; 209 | 477; 2,207, and 105 missed | 30.4; 41.1 |
| **8** | 47; 155 | 311; 1,998 | 33.8; 44.7 |

So a node now has up to four spare threads, and pays a tenth more CPU for shorter waits. ([Two proved enough.](writing-to-links.md)) Telling the scheduler of each fsync would be exact, but etcd's log has no hook for that.

With spare threads, nodes of two cores can have timer slack too. Six of them, each pinned to two cores of a quiet machine, took 300 pushes a second with five fetches each, in turn:

| | CPU for a push and its fetches, ms | Push p99, ms |
|---|---|---|
| Without slack | 16.4, 16.1, 16.1 | 13.3, 15.2, 13.1 |
| **With it** | 12.4, 11.7, 12.0 | 12.7, 11.7, 14.6 |
