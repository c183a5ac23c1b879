# On full machines, a branch was shown as unread though its shard was up

**Found by** `coppice bench` on [216 full machines](../scaling-out.md#fifth-round-with-rows-and-no-index), with no fault: 25 advertisements in 35 s, at 16,500 pushes a second. It counts each as a wrong answer.

**How it showed.** The pusher's own branch was advertised at the id of all `f`, as for a shard that is down. Nothing was changed, but Git may say "fetch first" where nothing has moved.

**Cause.** A shard whose members all answered pings counted as down once searches for a member had failed for 1.5 s. One search may take 2 s, so a single slow one was enough.
The simulation showed that on nine nodes, when each sync of one shard's members took 300 ms, which is what the slow machines had. A test with no Raft showed two more ways:

- After a failed search, pings that were 150 ms late counted as silence.
- A read that ran out of time was shown as unread, even if its shard had a leader that answered others.

**Fix.** A read does without a shard only if most of its members are dead or have been silent for 1.5 s, or if it has had no quorum for the whole of a call's wait.
A read that runs out of time at any other shard is refused as overloaded, which Git can retry.

| Each sync of three members, for 12 s | Reads that did without the shard: before | After |
|---|---|---|
| 300 ms | 4 | 0 |
| 600 ms, at which no election ends | 141, the first after 2 s with no quorum | 47, each after a wait of 4 s or an outage as long |

Each figure is from one run. One run on 216 full machines then had no wrong answer in 483,499 pushes, and missed 19.

**Cost.** Members that run but have no quorum hold up others' pushes for the first 4 s, where it was 2. Dead and paused ones are given up on as soon as before, since a search of silent members takes 1.5 s anyway.

**Not chosen.** Never to give up on members that answer pings. Two that wait for an operator would then fail every push of those who own a ref there.

**Test.** `TestAPartialReadDoesWithoutADeadShardButNotASlowOne`.
