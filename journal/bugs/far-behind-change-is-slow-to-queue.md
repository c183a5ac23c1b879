# A change that is far behind is slow to enter a checked queue

**Found by** a model testing from outside.

**How it showed.** On a cold node, the admission of a change that was 19,000 commits behind took 1.6 s, where release 0.5 takes 0.1 s. Past the 262,000 commits that a node caches, a sound change may be refused or dropped as too costly every time. That has not been shown.

**Cause.** `refuseRelanding` reads each of the queue's commits since the fork, in search of a squash from before release 0.5.

**Open.** `LandingKey.HasRetired` tells only of repositories from before format 4. Not tried: mark a new repository as free of such squashes, in a way that a restore or a fork does not carry over wrongly.

**Test.** None.
