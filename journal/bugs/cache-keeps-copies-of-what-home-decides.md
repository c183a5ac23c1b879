# A cache kept copies of what its home decides

**Found by** a model testing from outside, four ways.

| How it showed | The copy | The fix |
|---|---|---|
| Behind a balancer of TCP, commands hung on a node that had been dropped, and a rolling restart failed pushes. | Which node is ready: a connection was reused for 45 s. | A node that is not ready closes it with each answer, and the cache uses one only within 2 s of asking it something. |
| After a name passed to a repository of the other object format, each token's next clone failed. | The capabilities, for a week. | Home is asked each time, and no longer lets a cache of 0.5 repeat them. |
| `http.maxRetries` did nothing, since a 429 fell on a POST. | The same. | The same. A refused POST now shows its reason. |
| A push failed if Git took over two minutes to prepare its pack. | How long a client may stall. | Home alone paces an upload that is open there. |

The 2 s run from when a request was sent, and not from the end of its answer, since a long answer says nothing of a node that has begun to drain meanwhile.

**Cost.** Each fetch takes one more long trip. Spare connections are probed each second, so there are 4 and not 16, and a larger burst pays for handshakes.

**What is left.** A request that is under way when its node is paused [still waits](proxy-waits-an-hour-for-a-paused-node.md), as does one in the next 2 s.

**Tests.** `TestNoRequestGoesToANodeThatHasLongBeenSilent`, `TestAStoppingNodeTakesPushesForItsWholeDrain`, `TestCapabilitiesComeFromHomeEachTime` and `TestHomeAloneDecidesHowLongGitMayPrepareItsPack`.
