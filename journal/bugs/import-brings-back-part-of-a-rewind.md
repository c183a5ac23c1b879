# An import brings back part of a rewind

**Found by** a model testing from outside.

**How it showed.** A mirrored branch gained a commit here, and was then forced back by two. The mirror held it. The guide's last import put the first of the two back, and named nothing.

**Cause.** [The earlier fix](import-winds-a-branch-forward.md) asks only whether the source has the very tip that was dropped.

**Still open.** No fix has been tried. Hold the branch if the update brings any commit that was dropped.

**Test.** [The script](../../test/bugs/import-brings-back-part-of-a-rewind.sh).
