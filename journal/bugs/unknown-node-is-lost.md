# A worker with an old catalog marked sound packs as lost

**How it showed.** Three pack nodes joined, and took a pack of trunk. The shard's maintenance owner could not follow the
catalog group, and marked the pack as lost. Every push that rested on it was refused.

**Cause.** Reads and repair took a node that was not in their copy of the catalog for one that had left.

**Fix.** Ids only rise, so a node whose id is above the last that the copy has given out has yet to be heard of. It
counts as a node that does not answer, for workers, `fsck` and `mend` alike.

**Cost.** None.

**Test.** `TestAWorkerLeavesAloneAPackOnNodesThatItHasYetToHearOf` in `internal/maintain`, and
`TestANodeThatHasLeftHasNoCopyButOneThatIsNotKnownYetMay` in `internal/store/packstore/nodes`.

**Found by** the review of bd82da2.
