# Plain pushes that came faster than a change could be merged starved the merge queue

**How it showed.** In a test, one client pushed to trunk ten times a second, and a try of the queue took longer than that. Each of 20 changes
waited for its minute, and was then told "unknown". [Smaller batches](large-batch-never-wins.md) do not help if even one change loses.

**Cause.** A batch is an ordinary push, and nothing gave the loser of a race any advantage in the next.

**Fix.** A batch that is still losing after 2 s takes a turn. It calls every node, and while that call is open the node holds back new plain pushes
to the branch. A mark in the ref's record would need no calls, but would change a format, and have to be removed if the queue died.

**Cost.** One new call, to every node, at most once in 2 s for each starved branch. A plain push waits until the batch has landed, or for 10 s if
the queue's node hangs meanwhile, and is then as a rule stale. A node that the queue cannot reach holds nothing back.

**Test.** `TestPlainPushesThatWouldWinEveryRaceGiveWayToTheMergeQueue` in `internal/server/gateway`;
`TestEveryNodeHoldsBackPlainPushesDuringATurn` and the test after it, in `internal/service/mergequeue`.
