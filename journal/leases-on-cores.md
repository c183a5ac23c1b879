# Why each test's cluster leases its cores

## The problem

Nodes judge each other by the clock, and most tests allow no request to fail. CI had failed with 503s that no one could reproduce, and kept only the last 4 KiB of each log.
The answer had been a lighter gate: eight scripts on a cluster, where there had been 32.

## What clusters use

We recorded each node's time on a core, and its threads' waits for one, while `test/operations` ran three tests at a time on six cores of a busy machine.

| Of 127 clusters | |
|---|---|
| Time that they lasted, and time on a core | 3,650 s and 2,478 s |
| Most of them | 0.1 to 0.6 of a core |
| The few with a closed loop of writers | all that they could get, about 2 cores |
| The longest wait of an idle neighbour's thread | about the whole of a second, where an election begins after 0.3 |

So the total is small, and the harm comes from a few greedy clusters.

## Options

| Option | Result |
|---|---|
| A share of `GOMAXPROCS` for each package, as before | It reserves nothing. |
| A lease for each package | It cannot deadlock, but the greedy and the idle are in one package. Not built. |
| A scheduler group for each cluster, by `setsid` | It wastes nothing, but works only where autogroups are on, and all clients would share one group. Not built. |
| Cores of its own for each cluster | On 16 cores, three quarters idled: the crowd's cores stayed leased while 37 scripts took turns for clusters of their own. |
| **Two leases to a core, and those scripts apart from the crowd** | Chosen. A cluster has at most one neighbour on a core, and about as many run at once as the blocks of ports allowed. |

The first build deadlocked. A large lease gathered the last free cores and held the turn, while the holders of the rest waited for their own subtests, which needed that turn.
A lease that gains nothing for 15 s now gives back what it has.

## What a failure keeps

Whole logs, every goroutine, and each node's wait for a core in each second. The summary names the last requests that failed during that test, and the worst wait, and `make test` ends with those.
It paid at once: in a run that shared the machine with builds, the scripts that failed had waited over a second for a core.

## What is left

- Clients, and the groups that unit tests run in one process, are not kept to any cores. Nor are the nodes of the fault runs, though those are counted.
- The 503s of 0.5's runs were not reproduced on an idle machine, so starvation is still only their likeliest cause.
