# Another repository's backup could become the latest

**How it showed.** An empty repository in another cluster was backed up to the place of one with the same name. So was a stale copy that had
been restored from there. `restore` then gave that one, and `prune` would have removed the real backups.

**Cause.** A place took any repository with the same name, or with the same first ancestor. It took any at all if its latest manifest was
damaged, or if it had none when the backup began.

**Fix.** The latest backup that can be read must be of this very repository, or be the one from which it was restored. That is checked at the start, and again
before the commit. Keeping several series in one place was the other option, but `restore` and `prune` would then need to be told which.

**Cost.** A repository that is imported anew, or restored from an older backup, needs a new place. Once a restored copy has added a backup, the original is refused there.
Two first backups that commit at the same instant can both pass; one of them is refused the next time.

**Test.** `TestAStoreHoldsTheBackupsOfOneRepository` in `internal/client/backup`.
