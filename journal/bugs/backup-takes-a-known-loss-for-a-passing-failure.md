# A backup handled a known loss as a passing failure

- **Found by** a model testing from outside.
- **How it showed.** 3,000 lost branches took a backup from half a second to three minutes. One lost pack of the ref log failed it whole. It left out a branch of which its place had every byte.
- **Cause.** A node ended its answer at the first loss, so the rest was asked for again each time. The log had no way to say "lost". What tidiness passed over was never tried again.
- **Fix.** "Lost" answers one item. A lost piece of the log is saved as a gap and named in `LeftOut`, so a prune keeps the backups that may have it, and a mend asks them before it gives the piece up.
  A run that has tidied, and then would leave something out, begins again without tidying. `backups verify` says that a backup is partial.
- **Cost.** A backup that meets a loss may list the refs twice. The program of 0.5 still fails at a lost piece of the log, since it would take the gap for the piece.
- **Tests.** `TestTheCallsOfABackupDoNotGrowWithItsLosses`, `TestABackupTakesFromItsPlaceWhatItMeantToCopyAgain`, `TestALostPackOfTheLogIsLeftOutAndAMendFindsItInAnEarlierBackup`.
