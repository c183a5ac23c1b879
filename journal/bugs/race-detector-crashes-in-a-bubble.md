# The race detector crashes in a bubble

**Found by** CI, which refused a commit that had passed the same command here. Only the registers of a SIGSEGV were kept, from the tests of `refstore/shards`.
Six copies of those tests on ten cores crashed three times, twice at the same instruction, which is in the race detector's store of stacks.

**Cause.** It is Go's, in 1.26.8. All timers of a `testing/synctest` bubble run under one context of the race detector, which is meant for one thread. A timer that is due already
is run by whoever reads its channel, so several threads use that context at once. Any test that uses a bubble could meet it, and the tests of late shards have many goroutines with such timers.

**Fix.** `make test` compiles its tests with an overlay of three lines, from `scripts/mend-go`. Such a timer then takes its thread's context, as it does outside a bubble. The product is built without it.
To give bubbles one thread would also work, but would have hidden interleavings from a hundred files of tests.

**Test.** `TestTheRaceDetectorSurvivesTimersThatAreDueOnManyThreads`. Its loop crashed in ten runs of ten without the overlay, and in none of ten with it.
