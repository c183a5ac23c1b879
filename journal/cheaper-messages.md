# Cheaper messages

**Problem.** On [small machines](where-the-time-goes.md) the kernel and the network's tunnel take as much CPU as our own code does, and they follow packets.
A push and its five fetches, a *unit*, sent 77 packets between twelve nodes, where the aim is 45.

**The profile is flat.** These are shares of the server's CPU at `f764fac7`, by `perf` on twelve nodes that filled eight cores. They overlap.

| | Basic load | An ordinary day |
|---|---|---|
| Allocating | 10% | |
| Go's scheduler and its monitor | 9% | 7% |
| Writing to the links of calls; reading them, with the handlers that run there | 6%; 6% | 5%; 5% |
| etcd's streams | 5% | 3% |
| Syncs: Raft's log; packs; Pebble, mostly for names | 2.3%; 1.6%; 2.6% | 1.8%; 1.0%; 0.8% |
| Following the log into the tables; Pebble's flushes and compactions | 1.0%; 2.4% | 1.7%; 4.7% |
| Clients' handshakes, of which the key exchange is half | | 8% |

## What was built

**Raft on the links of calls.** etcd kept four connections to each peer of each group, and each went one way, so TCP acknowledged every message in a packet of its own.
A message is now a *post* on the link that calls use, and is handed to Raft by the goroutine that reads it. Its answer returns by the same link.
Appends of over 256 KiB take the bulk link, and later ones wait behind them. Copies of a database still go by HTTP. The counts that [show old memory](bugs/old-memory-passes-no-gate.md) now need no second form.

**A spare follower.** While entries come more often than heartbeats, the followers that a quorum can do without get theirs in place of each heartbeat, as one append.
An entry that has not committed in twice the median time, and 2 ms, goes to them at once. Roles follow from who has acknowledged most, so they need no state.
Raft's quorum is unchanged. The third copy of a pack is up to 50 ms later than it was, and a slow first follower costs a commit up to twice its usual time.

**Lingering.** While replies queue for 6 ms or more, a busy link waits an eighth of that, and 2 ms at most, before it writes.
Lingering itself looks like queueing, by up to 4 ms where timers are late. With a lower threshold it would never end. [A drum](writing-to-links.md) has since replaced it.

## Each change

Five clusters of twelve nodes ran side by side on a quiet machine, each on five cores, under `scripts/bench unit` with 20,000 branches. Each row adds to the second or third, and has two runs.
In an earlier run the host took cores away, and every variant cost 31 to 39 ms.

| | Packets a unit | CPU, ms | Push p99, ms |
|---|---|---|---|
| etcd's streams | 104.7, 104.2 | 20.6, 21.2 | 554, 477 |
| Raft on the links, and notices of commit held until a heartbeat | 99.7, 92.4 | 20.0, 19.0 | 582, 472 |
| and a spare follower | 96.7, 93.1 | 19.8, 19.5 | 559, 477 |
| The third, and `runtime.Gosched` before each write | 91.1, 85.0 | 19.9, 19.4 | 570, 501 |
| The third, and 0.5 ms before each write | **78.9, 76.8** | 20.2, 20.0 | 582, 491 |

A shard took only 18 pushes a second there, which leaves a spare follower little to gather. Yielding gave a third of what lingering does, and was not kept.
On loopback a packet is nearly free, so lingering saves no CPU.

### As built

Four clusters of six nodes ran side by side, each on six cores, with 6,700 branches. They took 250 units a second, and then as many as 96 clients could send. Each cell has three runs,
and the host took cores away in the first two. The last three columns also have [names in the log](names-in-the-log.md), which makes fewer calls and more entries, so compare those with each other.

| | `f764fac7` | No spare follower | No lingering | With both |
|---|---|---|---|---|
| At 250 a second: packets | 81, 78, 93 | 71, 74, 89 | 76, 73, 85 | 73, 74, 85 |
| CPU, ms | 20.3, 18.6, 20.0 | 19.5, 18.6, 19.3 | 20.0, 18.6, 19.3 | 19.6, 18.6, 19.5 |
| Push p99, ms | 224, 219, 108 | 203, 205, 108 | 185, 178, 85 | 191, 164, 87 |
| Saturated: packets | 60, 54, 54 | 24, 22, 21 | **46, 43, 42** | **24, 22, 22** |
| CPU, ms | 17.9, 13.5, 13.0 | 16.5, 12.6, 11.8 | 15.9, 12.3, 11.8 | 16.1, 12.4, 11.6 |
| Push p99, ms | 669, 449, 411 | 636, 449, 376 | 593, 458, 411 | 593, 467, 391 |
| Syncs of the log for each entry | 2.9, 2.9, 3.0 | **2.9, 2.9, 3.0** | 2.2, 2.3, 2.2 | **2.3, 2.3, 2.2** |

**Lingering halves the packets of a saturated cluster,** and does nothing below that. More nodes have quieter links, so they gain less.
**A spare follower saves a quarter of the syncs, but only 2% of the CPU,** where an unsafe trial had suggested up to 14%. One entry in twenty was overdue.
We had feared a longer tail, and at the fixed rate it was shorter.

## Not done

- **Contexts and timers** are 4% of the profile of 24 machines, and no caller has over 0.3%.
- **Profile-guided compilation** [gave nothing before](wake-ups.md), and would rebuild every dependency for each program. It was not tried again.
- **Handshakes.** To drop the post-quantum half of the key exchange would save 1.5% of an ordinary day, for weaker secrecy.
- **Memory.** One of 24 machines held 3.3 GB, against 1.6 with 0.4 in a shorter run. The live heap was 1.2 GB against 0.65, the collector's room 1.3 against 0.75,
  and Pebble and mapped files 0.75 against 0.2. Caches may take 1 GiB of the first. On twelve local nodes, Raft's logs in memory were a fifth of it. Nothing was cut.
- **One connection for both directions** of a pair would double what lingering can gather. It needs one end's watchdog to serve both.
