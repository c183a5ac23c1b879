# Calls that must not depend on one link

Most requests outlast a cut link, since they can turn to another replica. Work that only one node does, and that needs one particular peer, did not.
[The indexer](bugs/can-stop-overlooks-the-index.md) and [a shard's upkeep](bugs/one-cut-link-keeps-a-nodes-garbage.md) each stopped for as long as a cut lasted.

| Option | Verdict |
|---|---|
| Hand the work to another node | If the peer is truly down, every candidate stands down in turn. |
| Have `can-stop` object | It does nothing for a crash, or for garbage. |
| Let fallback replicas take the indexer's entries | A miss would no longer be proof. |
| Relay every call | A call runs at most once, and swaps rely on that. Each death would also multiply the calls of pushes. |
| A relay in each package, as the catalog and migrations have | Two more copies of the same logic. Those two relay to whoever leads, and hedge, so they stay. |
| **One relay in `rpc`, for calls that are safe to repeat** | Chosen. Only this one was built. |

A detour tries up to three other nodes, by one hop. Three rules keep it from adding to trouble.

- A relay that itself finds the peer down refuses at once. So a dead node costs a few small calls, and no further timeouts.
- A call that the peer refused, as a busy one does, is not relayed.
- A relay's own failure has a code, and so never passes for the peer's answer.

The first plan relayed only the indexer's writes. But a writer that has given up its hinted handoff tells the peer to resync with the next
call that arrives, which would then have been every minute. So handoff takes the detour too.

Nodes of 065f5527 can be reached by a detour, but relay nothing.
