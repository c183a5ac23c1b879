# A fetch left out a wanted branch that was merged into another after the listing

**How it showed.** A client listed `develop` and `topic`, and topic was merged into develop before the fetch arrived.
The server reported success, and the pack had none of topic's objects.

**Cause.** For a long span, the copier took whatever lay in the line's bases as sent already. Develop's new record named
topic as a base. The listed record still called topic private, so it came last, and each of its entries was taken for a
repeat of itself.

**Fix.** Only the bases that the gap holds as shared lines count as sent. Every copy is now checked too (`receipt.go`):
each wanted root must be in the plan or with the client. With the first change undone, that check turns the short pack
into an error.

**Cost.** A set of the wanted ids while a fetch is planned, and a lookup for a want that is a repeat.

**Test.** `TestAFetchIsClosedThoughAListedBranchHasSinceBeenMerged` in `internal/service/fetch`.

**Found by** the review of bd82da2.
