# A backup beside a prune could leave no backup at all

**Found by** a model testing 065f5527 from outside.

**How it showed.** A backup wrote its manifest, `prune --keep 1` removed the older one, and the backup's next listing failed. The place was then empty.

**Cause.** The backup took its manifest back on any error after the commit point, though a prune had counted it.

**Fix.** A manifest is never withdrawn. A prune counts only a backup of which no file is condemned.

**Test.** `TestABackupThatAPruneHasCountedStays`, `TestABackupThatIsRottenOrCondemnedDisplacesNoOther`.

**Cost.** A manifest whose files a prune has taken may stay, behind a later backup. `restore` and `prune` refuse it by name.
