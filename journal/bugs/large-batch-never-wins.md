# A batch that took longer to build than trunk stood still lost every race

**How it showed.** It was found in looking for why some 350 landings got no answer in [`wear`](../fault-runs.md#disasters-and-wear), where
a fifth of the changes to trunk are plain pushes. In a test, a batch of 16 lost 30 races in a row, though a batch of two would have won.

**Cause.** A batch that lost was built again whole, until its changes had waited for their minute. By then the next batch was full too.

**Fix.** Each loss halves the batch. Changes still land in order of arrival. At first a batch never grew back. If three swaps in four lost,
whatever their size, 64 changes then took 130 swaps on average, where a whole batch needs four. So once a single change has lost, the queue tries all that
are left again, for up to half of its time.

**Cost.** A batch that loses once takes two swaps. If only single changes can win, they land half as fast as they might. Plain pushes that come faster than one change can be merged [have to give way](plain-pushes-starve-the-queue.md).

**Test.** `TestABatchThatKeepsLosingItsRaceShrinksUntilItWins` and the test after it, in `internal/service/mergequeue`.
