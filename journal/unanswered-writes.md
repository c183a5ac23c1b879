# What the checker's "unanswered" writes are

A run ends with a count of the writes to ready nodes that were "unanswered". That is every write that was neither acknowledged nor refused
for a fault of the request. So it includes a prompt "failed, and nothing was changed", and any action that the checker did not send because too many were
waiting at that node. A node is ready if it reaches any shard, so the count also includes the time in which a disaster has taken a shard's majority or its packs.

**`disasters-six` counted 6,976,** beside 18,081 pushes that were acknowledged. Its record was not kept. So `recover-wiped` was played once more on six nodes,
at 581fa1a, on cores so full that each node got an eighth of one. Of 21,005 writes, 9,144 were acknowledged and 5,327 were counted.

| Writes | What they were told |
|---|---|
| 1,408 | The server has lost part of this history. Those went on while `mend` ran. |
| 1,256 | Nothing, since the checker did not send them. |
| 1,217 | Part of the cluster cannot be reached. |
| 721 | The server is overloaded. |
| 448 | Nothing within the client's 60 s. Two in three were landings. |
| 206 | The outcome is unknown. |
| 71 | Something else. |

So under a quarter met a shard with no majority, and under a tenth were really left without an answer. The long waits came in the minutes after the
recovery, while `mend` ran. Most were of landings, and of pushes that rested on lost history. In `disasters` on three nodes, at 4c42289, lost history
accounted for 1,214 of 1,492, and no write waited over 7 s. That the 6,976 were alike is an inference.

**`wear` counted 515,** of which some 350 were landings. Only 2 began during `flap` at a node that it spared. There the minute-long waits began after it, and went on
through the next two faults. A change waits in the queue for as long as the checker's client waits for it, so the client
left just before it would have been told "unknown". Four more plays of `flap` on that build, with its disks in memory, did not show it again.
