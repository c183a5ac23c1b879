# A full node hands its work to others

**The problem.** Clients are spread evenly, and machines are not equally fast. On 24 machines at the whole target, the hosts took a third of some machine's cores for half a minute at a time.
Its commits then took 0.7 s, and that made every miss of the run. Once it was replaced as a leader, a neighbour led two shards beside a full share of clients, while 21 others had room.

In a profile of twelve nodes, about 45% of the CPU was the gateway's, a quarter was the leader's, and the rest a follower's and the runtime's. About a quarter of the gateway's part is its clients' sockets, which cannot move.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| More shards for each machine, or sets that overlap | A lead could then be spread thinly. But that moves a quarter of the work at most, and [more shards make smaller batches](spreading-leaders.md). With 24 machines in eight sets, two deaths stop a shard one time in 11. With three shards on each machine that share no pair, it is one in four, and [rows](rows.md) need sets that fail apart. |
| Refuse connections, so that Git tries the name's next address | It would move everything. But a client with one address would fail, and a node cannot tell which kind it has. |
| Redirect | Git drops its credential for another host, and nodes may not be reachable by their own names. |
| Say "not ready" | It works only behind a balancer, and moves all or nothing. |
| Pass whole connections to a peer | It would move TLS too. But a request for `/metrics` or `/readyz` would be answered by the wrong node, and the peer's death would fail pushes. |
| **Pass short reads to a peer, and then give up a lead** | Chosen. A read may be repeated, so no client depends on the peer. |

## The rule

The gate already times how long work waits for a core, whatever has taken the cores. A node compares the median of its last five rounds of 200 ms with the median of peers drawn at random.
Above twice that and 4 ms, it gives away up to a quarter of its connections in each round, to six peers at most. Well below, it takes back a sixteenth each 0.4 s, and five times more slowly after each relapse.
If all are given away, and the wait has not fallen by a quarter in 1.6 s, it hands one shard to a member that offloads nothing. The lead comes back once it offloads nothing itself.

A push's own request stays, since its work goes to a leader in any case. So do clones and long listings, SSH, and the requests of a distant cache.
An answer that tells a caller once of forgotten names is never offloaded, since it might be lost in silence. Nor is any request of a caller who [has a notice waiting](bugs/offloaded-fetch-drops-names-in-silence.md).

## What failed

| Form | What happened |
|---|---|
| A running mean of the wait | On nodes of one core, a collection of garbage passed for fullness, and all seven offloaded by turns with no fault. |
| Give up a lead after 0.8 s of being too full with nothing left to give | A neighbour that had just inherited a shard passed on both of its own, while its backlog was already draining. Pushes waited 2.5 s. |
| No second round before the first step | In the test's model, equal machines gave away 1% of their connections, for pauses alone. |
| Take a share back each second, always | A passing load left a node offloading for 16 s, so that it could take neither a lead nor a share. A slow machine met its limit every few seconds. |
| `balance leastconn` in HAProxy | With one node of seven at half speed the p99 was 178 ms, against 203 by turns. With no fault it was 201, against 79. That is one run of each, and within the noise, so the shipped file is unchanged. |

## Figures

`RATE=480 SECONDS_EACH=9 scripts/bench poor`: seven nodes of one core each, at about 70% of their peak, with the cores 85% busy. The rest of the machine was very busy, each column is one run, and the last has some other gains in speed.
Half speed is a pause of 5 ms in every 10, and a stutter one of 100 in every 200.

| Push p99, ms; the longest push through another node | No offloading | One pace | As built |
|---|---|---|---|
| No fault | 491; 1,108 | 189; 643 | 161; 227 |
| Half speed, as it begins | 753; 651 | 255; 370 | 308; 782 |
| Once it has lasted | **450 commands missed**; 607 | 482; 824 | 521; 859 |
| A stutter, as it begins | 1,637; 929 | 717; **1,073** | 516; **1,911** |
| Once it has lasted | 682; **1,396** | 511; 736 | 436; 761 |

So nothing misses now, but **the p99 rises up to threefold, where the aim is two.** At 400 pushes a second a node at half speed was not overloaded, and offloading gained nothing: 185 rose to 330 ms without it, and 228 to 477 with it.

- A node that was made to offload everything, and led nothing, took 62% of the others' CPU. All seven together took no more than seven times the least busy of the others.
- Offered 1.6 times what they could serve, six equal nodes moved no share and no lead in 20 s.

## What is left

- **The worst waits are a neighbour's.** One that has inherited a shard has little to spare, and offloads only once it is full. A burst then fills it for a second or two, probably as it collects garbage.
- **A node can shed under half of its work.** The rest is its clients' sockets, and its part as a follower of three shards. So a machine at half speed stays full if the others are over 80% busy.
- **The wait for a core says little until the cores are nearly full,** and under a general overload it stayed near 8 ms, since the queue stood elsewhere.
- A taker may be in another zone, and then the bytes cross zones.
