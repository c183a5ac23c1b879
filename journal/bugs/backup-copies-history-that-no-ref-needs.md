# A backup copied the part of a former line that no ref needed

**Found by** a model testing 065f5527 from outside.

**How it showed.** A backup to a new place kept a secret that had been forced away. Another failed on a lost pack that had been given up.

**Cause.** A base was answered with all that was visible of its line.

**Fix.** A former line is saved only as far as refs borrow it, or to the end of a slice that the place has. Without that rounding, a restored trunk, which is in a pin, would be copied again by every backup.

**Test.** `TestABackupHasOnlyWhatRefsBorrowOfAFormerLine`, `TestARepeatCopiesNothingOfAFormerLineThatRefsBorrowByDegrees`.

**Cost.** A former line is asked for again whenever a later ref borrows more of it.
