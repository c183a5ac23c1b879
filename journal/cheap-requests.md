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
| **A loop in front, which hands over whatever is not plain** | Kept, at 450 lines. It refuses nothing, and a fuzz test holds its parser to net/http's. A client that leaves is now noticed within 250 ms, and not at once. |

What is left of HTTP is mostly the kernel's: accept, read, write and close are 11% of a unit.

**Warm goroutines** ([`stack.Go`](../internal/support/stack)) replace both the workers of package `rpc` and the trick that grew a stack in one step. Growing stacks
fell from 2.5% to 1.1% of the profile.

**Small trims,** which were not timed: pooled buffers for a pack's backlog and a bundle (7% of the bytes allocated), and one lookup for a request's metrics (0.5% of CPU).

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

## The wrapper

Five more guards against panics went into the calls that start their goroutines. Nearly all the others make a panic the error of one item, so they stay, as do the charges and callbacks
that [its entry](request-wrapper.md) explains.
