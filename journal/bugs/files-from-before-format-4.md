# A mirror guessed about files from before format 4

**Found by** a model testing from outside, as two bugs.

**How it showed.** After an upgrade, a mirror said "in step" without the files in Git LFS that an import or `--skip-lfs` had left out. They would have gone with the old server.
Where history had come by a plain push, it brought back a file that `coppice lfs delete` had removed.

**Cause.** Format 3 notes neither a deletion nor an omission, so the two leave the same state. The mirror guessed by who had pushed the history.

**Fix.** It no longer guesses. In a repository that was created before format 4, it goes once through the history that both sides share. It brings none of the files that are lacking there.
It names them in every round, says "may be behind", and fails with `--once`. Refs and new files still move. `lfs delete` now notes the deletion of such a file, and an import brings the rest.
If the other server has none of them, they are only missing, and are named once. A note then ends the walks. Backups leave it out, so a restored repository is gone through again.

Such a repository is known by its landing key, which has no signers. A mark set by `upgrade finish` would have missed those restored from older backups.

**Cost.** Until the note is there, each run of the command fetches and walks that history, and downloads a file. There is no note before `upgrade finish`, so until then a deleted file fails every `--once`.
A token that may not change trunk leaves none either.

**Still open.**

- An import brings back a file that was deleted before format 4, and not again since. To import again is the documented way to bring files that were left out, and the state is the same. So does a mirror, if the pointer is only in history that is new here.
- Files that `--push --skip-lfs` did not send out before format 4 stay unsent. Coppice has them. Only a download of each would show which the other server lacks. [A script](../../test/bugs/files-skipped-before-format-4-stay-unsent.sh) shows it.

**Test.** `TestAMirrorNamesTheFilesThatWereDeletedOrLeftOutBeforeFormat4`.
