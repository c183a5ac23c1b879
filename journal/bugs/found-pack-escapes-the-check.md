# The mark came off a pack that had come back, though what rested on it did not fit a mend

**How it showed.** Two lines had each lost a pack. One was mended in another order, and the other's pack came back. A
client that had a branch which rested on both was then sent packs that lacked commits.

**Cause.** [The check of a found pack](found-pack-fits-old-order.md) ran only if a base of the pack's own line had
been mended, and not for another base of a borrower. Nothing ordered it with a mend that was under way, so either could
swap after the other had looked. And a compaction that had never seen the mark took it off.

**Fix.** The check goes by the bases of the borrowers too. A borrower that does not fit has its own pack marked, since
to keep trunk's marked would stop every push. The finder stops a mend that began earlier by raising that line's count,
and a later mend's fence stops the finder. A rewritten pack keeps the mark, and then is found like any other.

A borrower with no pack cannot take the mark, so the found pack keeps it, and `coppice fsck` names the ref to delete and push
again. At first that ref's pin then kept the mark on for a grace period more. What a pin's record covers is no longer checked.

**Cost.** To take the mark off needs the shards of the line's bases. For a shared line it needs every shard, and a scan
of the repository's records. `coppice mend` says to try again if such a pack comes back while it runs.

**Test.** `TestAPackThatComesBackIsCheckedAgainstTheOtherBasesOfItsBorrowers`,
`TestAPackThatComesBackWaitsForNoBorrowerThatHasBeenDeleted` and
`TestNoMarkComesOffUncheckedWhileABaseIsBeingMended` in `internal/maintain/mend/found_test.go`.
