# A treeless clone lost the files of a deleted base

**Found by** a model testing from outside.

**How it showed.** Among 34,000 branches, a `tree:0` clone fetched a stacked branch. The branch below was deleted, and the nodes restarted. The checkout was then told "not our ref".

**Cause.** A tree that was filled in came without the files of any shared line. Only the cache leads to such a line once its ref has gone.

**Fix.** It comes with every file that does not last, as in a `blob:none` clone.

**Cost.** A treeless clone gets a large topic's files at each checkout. Clones that 0.5 filled in stay exposed.

**Test.** `TestATreeThatIsFilledInComesWithTheFilesThatMayGo`.
