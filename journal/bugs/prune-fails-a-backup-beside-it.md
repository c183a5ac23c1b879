# A prune failed a backup to the same folder

**Found by** a model testing the first fix from outside.

**How it showed.** The backup ended with "rename: no such file or directory".

**Cause.** A prune cannot tell a write that is under way from what an interrupted one left.

**Fix.** The file is written again.

**Test.** `TestAPruneDoesNotFailAWriteThatIsUnderWay`.

**Cost.** None.
