# A name from a node of 0.5 was missed across a cut

**Found by** a model testing from outside, which saw it twice in a recorded run.

**How it showed.** Six nodes were split three and three during a rolling upgrade. A name that was fetched on one side was not shown to a push on the other, in 24 tries of 48. Either node could be the old one.

**Cause.** With two domains, [0.5 has a spare in each](push-across-a-cut-still-misses-its-branch.md), so it reads or writes in either alone. A node of 0.6 does so in the first home's. The two need not meet.

**Fix.** Each node tells the controller its release when it polls. While one may run 0.5, a layout of two domains has no spare, so both homes must answer. The rows are then built once more, which gives
each home what only the other had, and only that layout has a spare.

**Cost.** Until the last node is upgraded or removed, a set of three that loses its majority stops every user name at the nodes of 0.6. Two nodes of 0.5 still have their own bug.
A node that goes back to 0.5 is noticed only once it has reached the controller.

**Test.** `TestWithTwoDomainsNoSpareStandsInBesideANodeOfTheLastRelease` and `TestTheOldestReleaseRisesOnlyOnceEveryNodeHasSaidSo`.
