# A thousand gateways swamp trunk's shard

**Found by** `coppice bench`, at two thirds of the target, through [1,000 nodes on 494 machines](../scaling-out.md#on-1000-machines) of two cores. It is mended in part, and has not been run at that size again.

**How it showed.** From the first seconds, 70% of pushes and 94% of fetches failed, most as "part of the cluster cannot be reached". The median machine was 71% idle, and those of trunk's three members 1 to 3%.
In 97 advertisements a pusher's own branch was at the id of all `f`, as for a shard that is down, though every node ran. We take it that those branches were on trunk's shard. Such a push changes nothing.

**Cause,** from counts and by reading. Gateways read trunk through 32 relays. One that has no answer in a second asks the shard itself, and then searches among its members. So once the leader is a second behind, its callers go from 32 to 1,000, and it stays behind.
A listing that cannot be refreshed through its aggregator falls back in the same way. We do not know what first made the leader late. Every link was cold, and that network delays a first packet.

| At trunk's members, a second | Through 1,000 gateways | The whole target, through 216 |
|---|---|---|
| Reads: at the leader; at the others | about 2,200; 1,900 | 1,500; none |
| Packets sent by each | 6,000 to 10,800 | 1,500 to 3,800 |
| Changes of leader | about 10 in 80 s | 0 |

**What avoids it.** Send clients to at most about 200 nodes. The same cluster then carried the whole target.

**What was done.** [Gateways wait for relays and aggregators that are late](../lateness.md), and only silence or a want of a leader makes a shard down. `TestAShardThatIsLateGetsNoMoreCallsAndIsSoonAsBefore` shows that on a simulated clock.

**What is left.** We paused trunk's members for 3 s, under 120 gateways, on links with a fifth to spare. In 0.5, requests still took 6 s twenty seconds later, and dozens showed a ref as unreadable. Now no request that began a second
after the pause did, and in four runs all was as before within 9 s. But 1 to 15 of those requests failed in each. Further changes to searches and pings followed, which were run only on a machine so starved that the links were set
40% narrower. There the shard took 18 s or more to recover. One run on a quiet machine then passed: all was as before 9 s after the pause began, and no later request failed or showed such a ref.
The limit of 200 gateways stays until 1,000 have been tried.
