# A mirror brought back a deleted file

**Found by.** A model testing the fixes to mirrors and imports from outside.

**How it showed.** After an import and `coppice lfs delete`, a round in which no ref moved had the file served again.

**Cause.** The fix for seeded repositories took an import for no evidence that history had been gone through.

**Fix.** An import brings or names every file, so its pushes count as a mirror's do.

**Cost.** A mirror does not bring a file that an import has named as missing. History that came by a plain push or under `--skip-lfs` is still walked once, and that cannot tell a deleted file from one that never came. It would take a record of each deletion.

**Test.** `mirror-assumes-no-files.txtar`.
