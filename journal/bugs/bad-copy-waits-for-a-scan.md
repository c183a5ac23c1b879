# A damaged copy that `fsck` had found waited for the next scan of its shard

**How it showed.** In `bucket`, after `flipped-bits`, it took three checks and 73 to 92 s to find every copy sound. The limit is 90 s.

**Cause.** The check only had the copy marked. The next one often came to it before a scan had.

**Fix.** `fsck` has the node fetch a sound copy at once. It still reports the bad one, so only the next check is clean. At first it fetched missing copies too.
But the fault checker asks `fsck` whether repair has made those again, and would then have passed with no repair at all.

**Cost.** A check that finds many damaged copies takes as long as they take to copy.

**Test.** `TestFsckHasADamagedCopyReplacedAndLeavesAMissingOneToRepair` in `internal/maintain`.
