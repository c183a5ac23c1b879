# A mirror guessed about files from before format 4

**Found by** a model testing from outside, as two bugs.

**How it showed.** After an upgrade, a mirror said "in step" without the files in Git LFS that an import or `--skip-lfs` had left out. They would have gone with the old server.
Where history had come by a plain push, it brought back a file that `coppice lfs delete` had removed.

**Cause.** Format 3 notes neither a deletion nor an omission, so the two leave the same state. The mirror guessed by who had pushed the history.

**First fix.** The mirror went once through the history that both sides share, and named the files that were lacking there. That left two holes.
An import, or a mirror by new history, still brought a deleted file back. And files that `--push --skip-lfs` had left out stayed unsent.

**Fix.** In a repository that was created before format 4, no mirror or import brings any file without `--bring-undecided`. Each names the files and fails, and a mirror holds
the refs that would newly point to them. `lfs delete` notes the deletion of an absent file, which then stays away even with the flag.

| Considered, and not chosen | |
|---|---|
| Hold only the files that this side's history points to | A secret is usually forced out of history first, and then looks like a new file. |
| Hold only the files of commits that are dated before the upgrade | A squash or a rebase gives a new date, and a clock would decide. |
| Store the flag's answer in the repository | It is a new kind of state, which a restore must undo, to save one flag. |

The mirror's one walk now serves both ways. Given a commit of pointers and none of their files, `git lfs push --all` makes one batch request, and succeeds only if
the other server has them all. It stops at the first that is lacking, so that load of up to 500 is then fetched from Coppice and pushed. We had believed that only a download of each could tell.

The notes of skipped files stay. Without them, each run of `--once` would walk all history, in every repository.

Such a repository is known by its landing key. A mark set by the upgrade would have missed those restored from older backups.

**Cost.** A mirror of an old repository needs the flag for good, even for new files. Until a note ends the walks, each run of the command fetches and walks the shared history.
Backups leave that note out, and a token that may not change trunk leaves none.

**Tests.** `TestFilesThatMayHaveBeenDeletedBeforeFormat4ComeOnlyWithAFlag`, `TestAMirrorSendsTheFilesThatItSkippedBeforeFormat4`, `TestOneBatchRequestShowsThatTheOtherServerHasEveryFile`.
