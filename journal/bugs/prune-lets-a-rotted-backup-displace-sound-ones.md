# A prune kept a rotted backup and removed the sound ones

**Found by** a model reading 065f5527.

**How it showed.** In a test, a bundle of the latest backup was overwritten at its own size. `prune --keep 1` removed the older backup.

**Cause.** A prune checked only the names and sizes of the files that it kept.

**Fix.** It reads them, but for those that every removed backup shares. Damage to those would spoil the older backups too.

**Test.** `TestABackupThatIsRottenOrCondemnedDisplacesNoOther`.

**Cost.** A prune reads what the kept backups have added since the oldest that it removes.
