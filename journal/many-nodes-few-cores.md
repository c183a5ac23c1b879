# Many nodes on few cores

**The problem.** The load of the fault run `twenty-four` filled its 8 cores before any fault, so [every recovery was late](bugs/slow-recovery-on-full-cores.md).
The nodes took 5.5 cores, the checker and its proxies 1.1, and Git 0.5. No task had over 4% of a profile. But 600 requests a second made 12,000 calls,
and each woke two nodes and a proxy whose caches were cold. Other work filled the host: a random read within 8 MB took 170 ns, as if it had no third cache.

So we counted calls, by sampling the stack of each. Many were made only because others were late.

| Calls a second on full cores | Before | After | Change |
|---|---|---|---|
| For terms | 3,500 | 460 | While replies queue, the leader asks for all its readers, and rests between calls. A gateway's reads seldom shared one. |
| Pings | 1,700 to 2,700 | 40 to 300 | They wait longer while replies queue. Followers probe their voters once a round. |
| Lists of packs | 190 to 390 | 60 to 120 | A call covers 128 slots, and not 32. |
| After a lost majority, by each gateway that meets a gap | 8,192 in all | 24 | One call reads all of a node's gaps. |
| Scans of a prefix | 1,200 | 280, and 130 to the aggregator | While replies queue, the aggregator puts many prefixes into one scan. |
| Reads | 2,100 | 1,100, and 140 | So it does with reads of most shards, such as a push's hints. |

The rows were counted apart, but not timed apart. Without the last two, the run reached `majority` after 179 s, where it had taken 406, and survived it.
That build also had etcd's new index of keys, new caches, and no scan for a mistyped commit. The last two took the nodes from about 5.5 cores to 4.2, though in a younger cluster.

These made an overloaded cluster worse, and were found in its profiles and logs. None was timed afterwards.

| What happened | Change |
|---|---|
| Each late advertisement asked whether the shard of every one of its refs was down, 20 times a second. That took 9% of the nodes' time. | It asks once for each shard. |
| Every call outlasted the longest delay of a hedge, so 980 reads of packs made 1,690 calls. | A hedge waits for twice the median at least. |
| A base that took 50 ms to read was looked for among the copies of all shared lines. | The wait follows how long such reads take, up to 250 ms. |
| A starting node's fence took 2.5 s of the 3 that its steps shared. One that misses that begins again, and no slot counts as done. | Each step has its own timeout. |
| During a partition, the checker's proxy can take seconds over each new connection. Handshakes were given up at 3 s, so a wiped node took 14 s to join. | A handshake has 15 s, though its calls wait only 3. |
| Followers replaced a leader that lagged because it led. | They keep it while most replies queue, unless its disk is slow. |
| `fsck` made a call for each small pack. | Those reads share calls. |

**The price.** On full cores a read takes a second trip, and a wide one a third. A frozen peer is given up as much as 0.5 s later.

At first a leader with a slow disk stayed too. The lag that it reports cannot tell it from a busy one: overloaded machines with no fault reported up to 555 ms.
So followers ask it whether three syncs in a row took over 100 ms. That was not timed.

Queueing was also measured from the least that the median had ever been. One round in which only near peers answered then made zones 20 ms apart look crowded for good.
It is now measured from each peer's own best. A route that gets longer still counts as queueing, for as long as the node remembers that peer.

## What did not help

Each was switched on and off in a running cluster, for 4 or 5 s at a time.

| | Nodes' cores | Mean wait of a listing, ms |
|---|---|---|
| As built, with 12 threads a node | 4.6 to 5.5 | 220 to 450 |
| `GOMAXPROCS` of 4; 3; 1 | 4.7; 5.0; 5.1 | 210; 260; 350 |
| `GOMAXPROCS` of 2 | 4.6 to 5.4 | 150 to 360. Set from the start, in the earlier build, the cluster collapsed |
| `SCHED_BATCH`; with 2 threads | 5.0; 4.8 | 250; 250 |
| Three nodes pinned to each core; with 2 threads; and `SCHED_BATCH` | 5.5 | 430; 220; 110 |

We had guessed that spinning threads were the cause, and they were not. The last row gains because Linux balanced the 8 cores badly while the host's others were overloaded:
one had 96 threads waiting while its neighbour had none. But a node should not pin itself.
