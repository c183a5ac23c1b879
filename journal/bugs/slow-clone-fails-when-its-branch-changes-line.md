# A slow clone fails if its branch is given a new line

- **Found by** reading the code of leases, and shown in simulated time. It is open.
- **How it shows.** A clone that outlasts the grace period fails with "pack no longer exists", though its own branch was neither deleted nor forced. Another clone succeeds.
- **Cause.** A worker rebuilds a branch whose base has surplus that no ref reaches any more, and a fast-forward to a commit of trunk leaves its line too.
  The former line goes after one grace period, whoever has leased it.
- **Why it is not fixed.** The clone's plan includes that surplus, which must not be given out, and its count of objects has been sent. The pin would also keep the surplus from being cut.
  A fix must keep the former line's packs apart from its bases, and plan without surplus that is about to go. None was built.
- **Test.** `TestASlowCloneOutlastsItsBranchsMoveToAnotherLine`, which is expected to fail.
