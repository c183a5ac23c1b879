# The end of one queue's turn ended its rival's

**How it showed.** Two queues can run for one branch while a node is silent. In a test both took a [turn](plain-pushes-starve-the-queue.md), and the
later one ended first. Plain pushes then went on, though the other queue would not ask again for 12 s. A model found it by reading.

**Cause.** A node kept only the latest turn of each branch.

**Fix.** It counts them, and holds plain pushes back until the last is over.

**Cost.** None. A push still waits for 10 s at most.

**Test.** `TestATurnOutlastsARivalQueuesThatBeganLater` in `internal/service/mergequeue`.
