# A mirror brought back a deleted file

**Found by.** A model testing the fixes to mirrors and imports from outside.

**How it showed.** After an import and `coppice lfs delete`, a round in which no ref moved had the file served again.

**Cause.** Nothing recorded a deletion, so a walk of history could not tell a deleted file from one that never came. A first fix had an import's pushes
count as a mirror's, which spared that walk. History that came by a plain push or under `--skip-lfs` was still walked, and so was all history by a second import.

**Fix.** From format 4, the swap that deletes a file also writes a note, under a kind of key of its own. Mirrors and imports ask with `keep-deleted`, and get 410 for
a file that has a note and no record. The swap that stores a file checks the note too, so a slow upload cannot slip past.

| After | The note |
|---|---|
| a push that sends the file again | stays, and means nothing while the file has a record. So nothing ever removes one, and no upload races with that. |
| a backup | is saved after the files. Saved before them, with the other notes, a file deleted in between would be in neither. |
| a restore | comes back, so the cluster must be at format 4. |
| a rename or a purge | goes with the repository's id. |

A new kind of record under the file's own key was rejected, since every listing of files would have had to pass over it.

**Cost.** A small record for each deleted file, for ever, and a second read for a mirror's batch. Deletions from before format 4 have no note. So walks still stop
where a mirror or an import has been, which they need for speed anyway.

**Test.** `mirror-assumes-no-files.txtar`, `TestAFileThatIsDeletedDuringABackupStaysDeletedUntilItIsMeantToComeBack`.
