# A fetch just after a fast-forward onto another branch's commit lacked the wanted tip

**How it showed.** `git fetch origin staging`, then `git push origin develop:staging`, and within 4 s `git fetch origin
main staging` through the same node. The server reported success, and Git said "did not send all necessary objects".

**Cause.** Such a fast-forward changes only a line's bases. `Reader.Open` kept the copy of the line that was already
open, from the listed record, since the new copy was no longer. `Line.Within` then passed over the base that the old
copy lacked.

**Fix.** `Open` also prefers a copy that is as long and borrows more. A fetch now fails if a record does not lead to all
that a want needs.

**Cost.** None.

**Test.** `TestAFetchIsClosedThoughAListedBranchHasSinceBorrowedMore` in `internal/service/fetch`.

**Found by** the review of bd82da2.
