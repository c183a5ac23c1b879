# A clone that outlasted the grace period failed if trunk was compacted meanwhile

**How it showed.** Near its end the clone failed with "pack no longer exists". On a busy trunk, a clone of over an hour
failed at every try.

**Cause.** A plan is byte ranges of the packs that the records named, and nothing kept those for it.

**Fix.** A slow fetch or download takes a read lease on its packs, in the index, and workers delete no leased pack that
compaction has replaced. To lease all that was replaced since some time would be simpler, but any reader could then keep a
day of the whole repository's churn. At first a lease [kept dropped history too](slow-reader-keeps-dropped-history.md).

**Cost.** A slow reader keeps replaced packs for up to 24 grace periods, and writes an entry for each four times in a period.
A worker reads one set for each repository with such pins that are due, and one for each slot while there are leases. It
removes none of those pins while the index cannot be read at all.

**Test.** `TestASlowCloneOutlastsCompactionsAndKeepsOnlyItsOwnPacks` and the tests beside it, in `internal/maintain`.

**Found by** the review of bd82da2.
