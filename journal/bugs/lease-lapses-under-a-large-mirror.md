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

**Later.** In the next such run the lease never lapsed, and one mirror of six failed all the same. It began just as the pushes ended, and a replaced pack went under its lease.
The likely cause was then shown in `TestAPlanKeepsWhatItBorrowsFromABranchThatIsDeletedMeanwhile`: until its plan was made, a fetch counted as reading the whole of each base.
So it lost a deleted branch's line once the end of that was hidden. A base now counts only as far as it is borrowed.

**What remains.** A lease ends after 24 grace periods, which is 48 s in those runs. On a crowded machine a mirror of 5,000 branches took 110 s. See also
[branches that change their lines](slow-clone-fails-when-its-branch-changes-line.md).
