# A slow clone fails if its branch is given a new line

- **Found by** reading the code of leases, and shown in simulated time. It is fixed for a fast-forward, and open for a rebuild.
- **How it shows.** A clone that outlasts the grace period fails with "pack no longer exists", though its own branch was neither deleted nor forced. Another clone succeeds.
- **Cause.** A fast-forward to a commit of trunk leaves the branch's line. So does the rebuild of a branch whose base has surplus that no ref reaches any more.
  The former line went after one grace period, whoever had leased it.
- **Fix.** A lease keeps a private former line, and the packs that it replaced, while its ref still has the line's last commit and all its surplus. The worker checks that on each pass, so a later
  force-push or deletion ends the lease. `Discarded` alone would not do, since it says nothing of what came later. The pin is hidden on time as before, which frees its bases.
- **Cost.** For each such pin and pass, a read of the ref and a search of its packs. If that fails, the pin waits for the next pass. No format changes.
- **What is open.** After a rebuild the clone's plan includes surplus that must not be given out, and its count of objects has been sent. A fix must plan without surplus, which costs
  every clone a walk. None was built. Also, if two slow readers go to different positions of a former line, the further one gives up the packs that the line had replaced. That is only reasoned.
- **Tests.** `TestASlowCloneOutlastsAFastForwardToTrunkUntilThatHistoryIsDropped` and `TestASlowCloneOutlastsItsBranchsMoveToAnotherLine`.
  `TestASlowCloneOutlastsTheLossOfItsBranchsSurplus` is expected to fail.
