# An overload was fatal to Git LFS

**Found by** a model testing from outside.

**How it showed.** A clone that Git had seen through failed in its checkout, during an overload of 4 s.

**Cause.** Only Git's own requests were shed with 429. Git LFS takes a 503 for fatal.

**Fix.** It gets 429 and `Retry-After`, but no time for a spent quota. A batch of uploads counts as begun work. `lfscopy` repeats after such an answer.

**Cost.** The import or mirror of 0.5 takes that 429 for final, where it repeated after a 503.

**Test.** `TestAnOverloadIsToldToLFSInTheOnlyWayThatItRetries`, `TestAnOverloadIsOutwaitedAndASpentQuotaIsNot`.
