# A stranger's clone of a deleted branch failed the clone of a live one

**Who found it.** A model testing the fixes to 065f5527 from outside.

**How it showed.** Two branches, one built on the other, were being cloned slowly when the lower was deleted. The upper's clone failed with "pack no longer exists".

**Cause.** The only way to stop a reader of dropped history was to delete its packs. So the furthest reader of a line
[ended every lease on it](slow-clone-fails-on-borrowed-history.md).

**Fix.** Workers go by the nearest reader. One that goes further, and sees that another's lease keeps the packs, withdraws them from itself:
its own reads find them gone. To cancel its request instead would fail a mirror that had already sent that line.

**Cost.** After a grace period, each renewal also reads the leases of its slots. A reader that cannot read those, or the line's record, goes on until it can.

**Test.** `TestAReaderOfDroppedHistoryLosesItsOwnLeaseAndNoOthers`.
