# The merge queue refused a change of one commit, as over 1,000

**How it showed.** `release` was made from a `dev` of 1,100 commits, and `dev` was then merged into trunk. From then on every change to `release` was
refused as too long. With a shorter `dev`, each change carried all of it to the queue. A model testing the core found it.

**Cause.** The gateway asked whether the branch borrowed the first copy of a commit that it met. That was trunk's, and the branch borrowed `dev`'s.

**Fix.** It asks whether the branch reaches the commit, through any copy.

**Cost.** A search of the branch's later packs for each commit of a change that another line stores.

**Test.** `TestAChangeHoldsNoCommitThatItsBranchHasOnAnyLine` in `internal/service/mergequeue`.
