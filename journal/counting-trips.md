# Counting round trips on one machine

**Problem.** On loopback a round trip is nearly free, so a change can add one and no benchmark shows it. Across a network, trips
in series are most of a wait. We wanted their number from one machine, without root, and for older releases too.

## Method

A TCP proxy stands at each node's advertised address, so Raft passes through it as calls do. One cluster takes the same load twice:
with no delay, and with 10 ms added each way. The rise in the median wait, over 20 ms, is the number of trips.

- **The proxy is a wire, and not a queue.** It stamps each read, and goes on reading. The fault checker's proxy sleeps between
  reads, so that a message would wait for the one before it. `tc netem` needs root, or a network namespace.
- **It says what it really added.** That was 20.5 to 21.7 ms in the runs below, so they overstate by 2 to 9%.
- **Trunk moves once a second.** We first tried 400 times a minute, as other figures do. With the delay its writers then lost so many
  races, 12 attempts for each landing, that fetches nearly doubled and the two runs no longer had the same load.
- **One generator drives both releases.** It had lost `want-ref` when the server did. It sends that again to a server that offers
  it, as Git does, or the older one would be measured on a path that no client took.

## First figures

One run each, of 10 s, on 32 cores with a load average of 145 to 210. That inflates waits, and hardly their rise.
"Now" is `8479097`.

    SECONDS_EACH=10 scripts/bench trips [--no-tags]

| Trips in series | A push | A fetch, on one connection | A fetch across nodes |
|---|---|---|---|
| 3 nodes, `644e086` | 5.8 | 3.8 | 4.2 |
| 3 nodes, now | 5.6 | 3.6 | 5.2 |
| 27 nodes, `644e086` | 8.9 | 5.8 | 5.7 |
| the same, `--no-tags` | 9.0 | 5.8 | 5.8 |
| 27 nodes, now | **11.4** | **8.9** | **13.1** |
| the same, `--no-tags` | 8.0 | 5.5 | 8.7 |
| the same, default fetches and `TAGS=2000` | 12.7 | 10.7 | 15.1 |

An earlier measurement of `644e086`, with another proxy on a quiet machine, gave 5.5 and 3.6 on 3 nodes, and 8.8 and 5.7 on 27.

    BRANCHES=30000 RATE=100 SECONDS_EACH=10 scripts/bench calls --users 1500 --warmup 10s [--no-tags]

| Calls for a push and its fetches, 24 nodes | All | `refs.changes` | `refs.witness` | `refs.read` | `hints.put` |
|---|---|---|---|---|---|
| `644e086` | 56 | | 9.6 | 13.4 | 10.8 |
| Now | **112** | 38.0 | 28.9 | 12.4 | 10.8 |
| Now, `--no-tags` | 53 | | 7.7 | 12.4 | 10.8 |

These are at 100 pushes a second, where few calls share a batch. Compare them only with figures taken at the same rate.

## What they showed

**[Complete listings](listings.md) cost far more than the one shared trip that we expected** (`a40e2ea`). A default fetch asks for
the tags, so it waits for a refresh that calls every shard, and each shard calls a witness. At this rate few fetches share a
refresh. Pushes make no such call, and still lose three trips while others fetch. We suppose that their reads wait behind those witnesses,
and have not shown it.

**A fetch across nodes lost one trip on 3 nodes, and three on 27,** even with `--no-tags`. Since [fetching by id](fetching-by-id.md)
(`f9deb5a`), a node that did not list the branch must ask the index for it, and does not use its home.

## After the seal

[Sealing the tags](listings.md) lets a default fetch by name ask two shards and not all. One run at `3fa55c2`, on a quiet machine of
32 cores, where the proxy added 20.2 ms. The other rows are from above, where it added up to 7% more. There were no listed tags.

    NODES=27 SECONDS_EACH=10 scripts/bench trips

| Trips in series, 27 nodes | A push | A fetch, on one connection | A fetch across nodes |
|---|---|---|---|
| `644e086` | 8.9 | 5.8 | 5.7 |
| Complete listings | 11.4 | 8.9 | 13.1 |
| With the seal | 8.3 | 6.0 | **9.2** |

A push, and a fetch on one connection, are about back where they were. A fetch across nodes still pays for fetching by id.
