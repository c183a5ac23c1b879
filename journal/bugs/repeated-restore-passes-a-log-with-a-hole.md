# A repeated restore passed a ref log with a gap

**Found by** a model testing from outside.

**How it showed.** A restored repository lost its packs, and a mend from a clone gave up a part of the log. To restore again said "Restored", and `ref log` failed. The reverse showed too: until the mend's old lines were reclaimed, the repeat said that history was lost, though `fsck` passed.

**Cause.** [The read-back](resumed-restore-keeps-a-lost-log.md) went by the marks on lost packs. A mend takes such a pack out of the log, and leaves a note of the gap. In a line it leaves the pack, but hides it.

**Fix.** The client names the gaps that the backup has, and the cluster refuses any other. In a finished restore, a lost pack that is hidden no longer counts.

**Cost.** A repeat reads the index of each pack of the log once more. It is also refused if the gap has only entries from after the restore, since a note does not say where its gap begins.

**Tests.** `TestARestoreThatIsRunAgainRefusesAGapInTheLogThatItsBackupLacks`, `TestARestoreThatIsRunAgainAcceptsHistoryThatWasMendedFromAClone`.
