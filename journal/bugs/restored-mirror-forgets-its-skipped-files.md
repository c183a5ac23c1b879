# A restored repository forgot which files a mirror had skipped

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** After `--skip-lfs`, a backup and a restore, a full round said "in step", and brought no files.

**Cause.** Backups kept the mirror's pushes, which are evidence of files, and left out the notes that cancel that evidence.

**Fix.** They keep those notes. They read them after the refs and before the files, so each saved ref has its note or its files. Other agreements still stay out, since they would be stale.

**Cost.** One more listing. A backup with such notes restores only into format 4.

**Test.** `mirror-brings-files-left-behind.txtar`.
