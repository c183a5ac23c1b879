# A shallow fetch of a branch that a mend had left unfit said that a pack was damaged

**How it showed.** A branch's lost pack came back after its base had been mended in another order, and so stayed marked as lost. A
clone of it with a depth failed with "stored pack is damaged", though every pack was sound.

**Cause.** A walk looks for each object within what its commit needs, and the mend had moved the object beyond that.

**Fix.** Such a fetch is refused as any other is that rests on a lost pack, and names the pack. A full fetch works, as before, and is
the first step of the guide's way out.

**Cost.** None.

**Test.** `TestABranchThatTheCloneLackedMisleadsNoFetch` and `TestABranchStaysInDoubtIfABlobThatItUsesHasMoved` in `internal/maintain/mend`.
