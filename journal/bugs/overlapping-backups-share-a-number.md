# Two backups that overlapped got one number

**Found by** a model testing 065f5527 from outside.

**How it showed.** The older was taken for the latest half the time, so `prune --keep 1` removed the newer.

**Cause.** A backup left no trace in its place until its first checkpoint, and ids of one number sorted by their random part.

**Fix.** A backup writes an empty checkpoint before it reads anything. Ties that places have already go by when they began, and a prune keeps them together.

**Test.** `TestABackupThatBeginsLaterIsTheLatest`, `TestBackupsOfOneNumberGoByTheirStartAndAreKeptTogether`.

**Cost.** Two small writes and a few listings for each backup.
