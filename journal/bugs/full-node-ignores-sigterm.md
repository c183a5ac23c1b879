# A node whose disk had filled never exited after SIGTERM

**Who found it.** A model testing [the fix for a disk that fills at once](suddenly-full-disk-ends-the-node.md) from outside. That fix caused it.

**How it showed.** The node logged "draining", and still ran 40 s later.

**Cause.** A database's write waits for room, and cannot be cancelled. The parts stop in turn, and only the drain had a limit.

**Fix.** The stop as a whole has a limit of `drain` plus 30 s, from the signal or the failure that began it. Then the process exits with status 1.
That also covers a disk that hangs, and a start that is stuck. To cancel the write would have covered neither, and the libraries end the process when one fails.

**Cost.** A stop that is merely that slow ends as a crash does.

**Test.** `TestAStopWaitsOnlySoLongForAPartThatHangs`.
