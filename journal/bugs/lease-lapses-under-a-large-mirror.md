# A large mirror's lease lapsed, and its packs went

- **Found by** `make faults SEED=1 ONLY=bucket`, whose grace period is 2 s.
- **How it showed.** With no pushes, a mirror failed with "pack no longer exists". So did a small fetch through a node whose disk stalled for 5 s.
  A run that logged each renewal and deletion showed the first cause twice: a lease of 2 s was renewed 3 to 7 s apart, and its packs went in between.
  The other two were shown only in simulated time. A first guess, that workers were rebuilding the mirror's branches, was wrong for that run.
- **Cause.**
  1. Between two renewals the reader looked for lapsed packs, which reads a set for each of 1,024 slots in turn, at the cost of its request's budget.
     That could outlast the lease. It came with [an earlier fix](strangers-clone-ends-a-lease.md).
  2. A worker read the leases once in a pass, and so judged young pins by what it had read before their readers began.
  3. A keep-alive counted as the start of the answer, after which a fetch could not plan again.
- **Fix.** A renewal waits for nothing else, and lasts longer if renewals are slow. Workers read the leases again after a quarter of the readers' grace.
  A fetch plans again after keep-alives, if its shallow boundary is the same and it has offered no link.
- **Cost.** With a grace period of under ten minutes, replaced packs stay for two periods after their reader has gone, where they stayed for one.
- **Test.** `TestALeaseOverManySlotsNeverLapsesThoughTheIndexIsSlow`, `TestAPinIsNotJudgedByLeasesThatWereReadBeforeItsReadersHadTheirGrace` and
  `TestFetchPlansAgainThoughItHasSentKeepAlives`.
