# `mend` gave up a part of the ref log that it had never sought

**Found by** a model testing 065f5527 from outside.

**How it showed.** A pack of the log was marked as lost while a mend from a backup ran. The mend gave it up and succeeded, though the backup had that very pack.

**Cause.** After each round the command gave up all that was marked by then. The round had sought only what was marked when it began.

**Fix.** A round names the packs of which its backup has no more to give, and `POST lost/log` gives up only those. It is a new request, so that an older node refuses it and does not give up everything. A mend from a clone still gives up all, since no clone has any of the log.

**Test.** `TestAMendFromABackupGivesUpNothingThatItHasNotSought`, `TestAPackOfTheLogThatIsLostDuringAMendIsLeftForTheNextRound`.

**Cost.** One more request in the API. The `coppice` of 065f5527 still gives up all that is marked.
