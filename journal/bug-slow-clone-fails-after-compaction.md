# A clone that outlasted the grace period failed if trunk was compacted meanwhile

**How it showed.** Near its end the clone failed with "pack no longer exists". On a busy trunk, a clone of over an hour
failed at every try.

**Cause.** A plan is byte ranges of the packs that the records named, and nothing kept those for it.

**Fix.** A slow fetch or download takes a read lease on its packs, in the index, and workers delete no leased pack. That
covers a branch which is deleted or forced during a mirror too. To lease all that was replaced since some time would be
simpler, but any reader could then keep a day of the whole repository's churn. A pin that stays is hidden
instead, at first only 50,000 in a round, so a slow mirror could keep the rest fetchable past two grace periods. A round
that hides so many is now repeated at once, and takes first the lines that are still shown.

**Cost.** A slow reader keeps its packs for up to 24 grace periods, and writes an entry for each four times in a period.
A worker reads one set for each repository with pins that are due, and one for each slot while there are leases. It
removes no pin while the index cannot be read at all.

**Test.** `TestASlowCloneOutlastsCompactionsAndDeletionsAndKeepsOnlyItsOwnPacks` and the tests beside it, in
`internal/maintain`.
