# A mirror left the files that an import had lacked

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** After an import of a `git clone --mirror`, which has no files of Git LFS, the mirror said "in step", and trunk could not be checked out.

**Cause.** An import's push passed for evidence that its history had its files.

**Fix.** An import that lacks files leaves one note before it pushes. From then on only a mirror's own pushes and agreements count.

Never to count an import's push would be simpler, but would bring back files that were deleted before format 4. A note for each ref would cost a write for each.

**Cost.** The next mirror walks the imported history once. Before format 4 there is no note, so the files that an import names must be imported by hand, as the changelog says.

**Test.** `mirror-brings-files-left-behind.txtar`.
