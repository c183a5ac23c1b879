# A cluster of one founder refuses joins, and does not grow its replicas

**The problem.** The number of founders is the number of replicas. An operator started one node, added two, and read "healthy. Nodes: 3", with no advice.
One disk had the only copy of every ref, and the packs were spread so that the loss of any of the three lost some.

| Option | Result |
|---|---|
| Grow to three replicas when the third node joins | What users expect, and most parts exist: a group grows from one voter after a recovery, and more copies begin a redundancy check. But it breaks I8, as below. Not built. |
| Only warn | The default would still lose data. |
| **Refuse the join, unless a node has `--allow-one-replica`** | Chosen. The refusal and `status` name both remedies. |

**Why growth is not safe with what exists.** This is reasoned from the code, and was not run. The founder's `peers` name only itself. Restore its disk from before the growth,
and its bytes and flags are those of a lone node that never grew. It is its group's only voter, needs no message to elect itself, and acknowledges pushes to a second history.
With an empty disk it founds a new cluster. One faulty node of three would do that, in a cluster that reports three replicas.
To grow safely, the founder must first be given other peers, and a sole voter must ask those before it starts. That is a change to the rejoin, and belongs in its model first.

**Details.**

- The cluster remembers the flag, so one node's word is enough, and a later start without it changes nothing.
- A node that stores nothing, such as a gateway, may join.
- A cluster that had already grown keeps running, and its nodes restart. It is *degraded* until the flag is given, and takes no further storing node.
- Two founders were refused already, since a list of two founds nothing. If one of the two had started alone, the other now meets the refusal.
- `coppice dev` passes the flag for `--replicas 1`, and for two nodes, which can have no more. Its folder of one replica gains a third node only with `--replicas 1`.
