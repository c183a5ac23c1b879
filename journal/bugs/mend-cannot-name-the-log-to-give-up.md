# `mend` from a backup could not give up a lost pack of the ref log

**Found by** a model running an earlier bug's case again.

**How it showed.** It failed with "the body cannot be read". No release had this.

**Cause.** A change made `decode` take only a body that is held in memory, and this one handler did not hold its body.

**Fix.** It does so now.

**Test.** `TestThePacksOfTheLogToGiveUpAreReadFromTheBody`.

**Cost.** None.
