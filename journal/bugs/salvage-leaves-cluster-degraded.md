# After a mend had passed, the cluster stayed degraded until the old lines were reclaimed

**How it showed.** In the fault run `disasters-six`, four nodes were still rebuilding 90 s after every `fsck` had passed. With the
usual grace period it would have taken an hour.

**Cause.** A ref that is salvaged leaves its lost packs in a pin. Repair and replica rebuilds wait for every pack that a record
names.

**Fix.** `coppice mend` ends by hiding the gaps that nothing needs, and no one waits for a lost pack that is hidden.

**Cost.** One more scan for each `coppice mend`, and one more call in the API. A lost pack of a branch that was deleted or forced
still counts for a grace period, since it may come back.

**Test.** `TestOnlyAGapThatNothingNeedsIsWrittenOff` in `internal/maintain/mend`, and `mend-many-lines.txtar`.
