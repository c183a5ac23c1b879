# The pages of a backup were bounded by their count, and not by their size

- **Found by** a model testing from outside.
- **How it showed.** 17,000 long statuses, all within their limits, failed every backup of their repository with "a message has 298928335 bytes". One slot's whole archive of the ref log was one page too.
- **Fix.** A page of notes ends at 8 MiB, and a restore halves the larger pages of earlier backups. A page of the log may end within an archive, at a position. Merges move entries only to later positions, so none is missed.
- **Cost.** None. The program of 0.5 is still sent each archive whole.
- **Tests.** `TestLongNotesTravelInPagesOfBoundedSize`, `TestALargeArchiveIsSentInPagesThoughItsLastPacksAreMergedMeanwhile`.
