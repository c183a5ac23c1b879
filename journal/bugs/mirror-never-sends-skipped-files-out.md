# A mirror never sent out the files that it had skipped

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** A branch that went out under `--push --skip-lfs` could not be checked out from the old server, even after full rounds.

**Cause.** A full round copied only inward, and then removed the note of skipping.

**Fix and cost.** Those of [the notes for each ref](held-branch-never-gets-its-skipped-files.md). A chosen ref's note goes only once its files are out.

**Test.** `mirror-beside-one-that-skips-files.txtar`.
