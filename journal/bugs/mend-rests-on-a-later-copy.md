# Mending wrote a commit that needed a later position of its own line

**How it showed.** A shared branch began at a commit that it borrowed, and later had to copy that commit. After its
first pack was mended, `fsck` failed for ever with "does not fit its line".

**Cause.** The walk looked for a parent on the whole line before it looked on the bases, and so found the later copy.

**Fix.** A parent that the line has after the gap is looked for on the bases, and is never taken for one of the gap's
own.

**Cost.** None.

**Test.** `TestAMendedCommitNeedsNoLaterCopyOfItsParent` in `internal/maintain/mend`.

**Found by** the review of bd82da2.
