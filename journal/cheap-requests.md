# What a request costs in itself

**Problem.** Half of a push's CPU was outside storage, and no figure covered HTTPS, SSH or a token for each user. A *unit* is a push and its five
fetches: six connections and 23 requests. `perf` on three full nodes gave net/http and its sockets 20% of a unit, the wrapper 4%, allocation 10%, and
starting goroutines and growing their stacks 4%. There was no hot spot.

Times are from a quiet machine of 32 EPYC cores, with data in memory. Four clusters of three nodes ran side by side, each on four cores with its generator
on four more. Each load lasted 6 s, and ran three times. The first run was cold, and neighbours disturb each other, so a difference under 5% is not shown.

## Each change alone

| CPU, ms | A push at saturation | A unit at saturation | A unit at 250 a second | Its allocations |
|---|---|---|---|---|
| With all three | 3.39, 2.40, 2.62 | 8.07, 6.40, 5.58 | 10.7, 9.9, 10.2 | 5,100 |
| Without `express` | 3.64, 2.69, 2.53 | 8.09, 7.02, 6.74 | 11.2, 11.0, 10.6 | 5,800 |
| Without warm goroutines | 3.82, 2.68, 2.63 | 8.53, 6.63, 6.71 | 10.9, 10.2, 10.2 | 5,250 |
| Without huge pages | 3.21, 2.60, 2.59 | 8.52, 6.77, 6.68 | 11.2, 10.3, 10.0 | 5,150 |

**Plain requests skip net/http** ([`express`](../internal/support/express)). The row without it also lacks the `TCP_CORK` that it replaced.

| Option | |
|---|---|
| Gather net/http's writes in a wrapper of the connection | Not built. It would save 2% by the profile. The goroutine that watches each request cannot be turned off. |
| fasthttp | Not built. Every handler would need an adaptor, and HTTP/2 a second server. |
| **A loop in front, which hands over whatever is not plain** | Kept, at 510 lines. It refuses nothing, and a fuzz test holds its parser to net/http's. A client that leaves is now noticed within 250 ms, and not at once. |

What is left of HTTP is mostly the kernel's: accept, read, write and close are 11% of a unit.

**Warm goroutines** ([`stack.Go`](../internal/support/stack)) replace both the workers of package `rpc` and the trick that grew a stack in one step. Growing stacks
fell from 2.5% to 1.1% of the profile.

**Small trims,** which were not timed: pooled buffers for a pack's backlog and a bundle (7% of the bytes allocated), and one lookup for a request's metrics (0.5% of CPU).

## Huge pages, and the sum so far

These ran at `e7c6ccb6`, which also has fewer calls between nodes.

| CPU, ms | A push at saturation | A unit at saturation | A unit at 250 a second | Its push's p99, ms |
|---|---|---|---|---|
| `2f65cbc` | 4.14, 3.04, 2.78 | 9.20, 8.96, 8.09 | 12.5, 12.8, 12.1 | 58, 41, 32 |
| Small pages | 3.63, 2.96, 2.81 | 7.92, 6.77, 6.22 | 11.8, 12.0, 11.9 | 28, 33, 166 |
| **Huge pages: kept** | 3.73, 2.78, 2.60 | 7.34, 6.92, 5.99 | 11.3, 11.7, 11.0 | 17, 39, 24 |
| And `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, for Pebble | 3.66, 2.70, 2.44 | 7.26, 7.01, 5.77 | 10.9, 11.7, 10.7 | 30, 19, 71 |

Huge pages won 13 of the 18 pairs in the two tables, by about 4%. The last row is within the noise, and a release has no glibc.
**The aims are missed:** a push costs 2.8 ms against 2.0, and a fetch, as a fifth of the difference, 0.7 against 0.45. A push still makes 1,700 allocations.

## The ways in

A unit at 250 a second, by `scripts/bench ways`. Each command has a new connection.

| | CPU, ms | More than HTTP, for a command |
|---|---|---|
| HTTP, one token | 9.4, 10.2, 9.7 | |
| A stored token each, and read tokens | 10.4, 10.3, 10.4 | 0.1, or noise |
| A minted token each, and read tokens | 10.3, 10.4, 10.1 | the same |
| SSH, with ChaCha20 | 14.1, 14.7, 14.1 | 0.75 |
| HTTP, sharing eight cores with the generator | 10.5 to 11.9 | |
| HTTPS with ECDSA, the same | 14.1, 13.3, 13.8 | 0.5 |
| HTTPS with RSA-2048, the same | 18.7, 18.9, 19.0 | 1.35 |

The server's side of a handshake, as the median of 300 by its thread's CPU clock on a busy machine:

| | µs | |
|---|---|---|
| ECDSA | 538 | The server's flight is one write already. |
| RSA-2048 | 1,780 | Only the operator can change the key, so the guide says to. |
| No session ticket | 521 | Git never resumes, but proxies do. Tickets stay. |
| X25519 without ML-KEM | 421 | Not worth the loss of post-quantum secrecy. |
| A chain of 12 certificates | 539 | |

Stock Git offers HTTP/2, so it would never have reached `express`. It now gets HTTP/1.1, which also ends [a hang in curl](trying-the-deployment.md#a-push-that-hung-over-http2).
HTTP/2's own cost was not measured.

OpenSSH prefers ChaCha20, which Go runs at 470 MiB/s on x86, before its MAC. AES-GCM runs at 2,750, and AES-CTR with its MAC at 980. So ChaCha20 is no longer offered.
The rest of SSH's cost is its handshake, which `ControlMaster` spares.

## Idle nodes

Three took 0.24 of a core, of which 60% was the scheduler and its monitor going to sleep and waking. A trace showed 200 timers a second in each from our own polling
loops, all out of step. With `wait.Beat` they fire together, and three nodes took 0.15 (one run each, on a busy machine). The rest was Raft's ticks and heartbeats, and timers inside etcd and Pebble.
Dozing took that to 0.11. A dozing member still woke 90 times a second to skip a tick or a check, and now sleeps instead: 3,100 context switches a second became 1,900. With two of etcd's loops slowed too, three nodes take 0.05.

## Racers and overload

Bystanders made 300 pushes a second, and 200 writers raced for trunk. The first row is from the earlier set.

| | Their p99 when quiet, ms | With racers | Landings in 9 s |
|---|---|---|---|
| Racers paced at 100 a second on each gateway | 14, 13, 19 | 40, 41, 39 | about 200 |
| At 33 a second | 15, 16, 14 | 38, 40, 36 | 159, 179, 188 |
| **And trunk sampled every 100 ms, not every second** | 12, 14, 14 | 29, 33, 29 | 192, 173, 193 |

**Wrong guess: the retries are the harm.** A third as many changed almost nothing. The harm is that trunk moves 20 times a second. A push that follows its fetch at once
outruns the note of what it was served, and sent 17 of trunk's commits again, or now 2.5. Each racer also still downloads every commit. **The aim of 1.2 times is missed, at 2.3.**

Overload was run with 10,000 users and 1,200 landings a minute, which is harsher than `scripts/bench overload`, and with no run of `2f65cbc` beside it.

| Offered | Pushes a second | Share of the peak | Landings missed |
|---|---|---|---|
| The peak | 1,279, 1,329, 1,524 | | none |
| 3,300 | 785, 947, 1,000 | 61%, 71%, 66% | 33%, 23%, 27% |
| 8,200 | 359, 546, 841 | 28%, 41%, 55% | 60%, 54%, 47% |

**The aims of 90% and 80% are missed.** At the higher rate, about 70% of the fetches of trunk that were served were followed by a push that was missed, and each carried all that had
landed while it waited. Fetches get more than their one permit in eight, probably because pushes give up after 50 ms and leave their queue empty. The next thing to try is to refuse a
credential's fetches while its pushes are refused, without letting one user shut out another.

Git does not say what it will push until it has the advertisement. So a node favours the callers who have lately landed a change through it. In these short runs most landers
were still new to most nodes, so only a test shows that gain.

### A second look

Three nodes shared four quiet cores, with data in memory, 5,000 users and 400 landings a minute, for 6 s after 5. The host was crowded in the last run of the second row.

| | Peak | At twice that | Landings missed | At five times | Landings missed |
|---|---|---|---|---|---|
| Before | 1,456, 1,938, 1,863 | 82%, 80%, 74% | 50%, 34%, 41% | 72%, 24%, 55% | 34%, 66%, 56% |
| With both changes | 1,915, 1,892, 1,276 | 85%, 80%, 64% | 14%, 13%, 36% | 62%, 51%, 58% | 35%, 57%, 60% |

- **Kept: pushes stop giving up early once a permit is left over for a fetch.** By itself, on a busy machine, it took the fetches of trunk from 2.1 for each push that succeeded to 0.9.
- **Taken back: refusing a fetch at its first request,** and not its second. Goodput was no better. The commit is "Refuse a fetch at its first request, if it would wait in vain".

By arithmetic a refusal costs about 0.17 ms, mostly in its connection, and a push 2.1. Four refusals for each push of the peak therefore take a third of the cores, and no order of service reaches 80%.

Racers matter less where there are cores to spare. On 18 cores at 960 pushes a second, the bystanders' p99 went from 19.7, 19.2, 20.8 and 19.4 ms to 25.6, 26.9, 28.2 and 23.6. Two more runs were disturbed even when quiet.
With the racers in a generator of their own it was 24.6, 18.4, 21.6 and 42.5.

## The wrapper

Five more guards against panics went into the calls that start their goroutines. Nearly all the others make a panic the error of one item, so they stay, as do the charges and callbacks
that [its entry](request-wrapper.md) explains.
