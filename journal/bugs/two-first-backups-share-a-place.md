# Two repositories' first backups to one place both succeeded

**Found by** a model testing 065f5527 from outside.

**How it showed.** `restore` gave either, and `prune --keep 1` removed the other's only backup.

**Cause.** Each looked before it wrote.

**Fix.** Each writes an empty checkpoint, and then looks. In a place with no backup, another repository's checkpoint refuses it. Elsewhere it does not, or a cluster that died during a backup would shut out its restored copy. So a copy and its living original can still commit at one moment, and a prune keeps the last backup of each.

**Test.** `TestOnlyOneOfTwoFirstBackupsSucceeds`, `TestAPruneKeepsTheLastBackupOfACopyAndOfItsOriginalIfTheyRaced`.

**Cost.** Both may be refused. A first backup that was killed holds the place against other repositories until its checkpoint, which the refusal names, is deleted.
