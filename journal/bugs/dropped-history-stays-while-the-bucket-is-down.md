# Dropped history stayed while the bucket was down

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A secret that was forced off trunk could be fetched ten grace periods later.
- **Cause.** To hide part of a line, a worker had to read the last root that it keeps.
- **Fix.** A mark that narrows a line now does without that root if the read fails or is slow.
- **Test.** `TestDroppedHistoryIsHiddenWhileTheBucketIsDown`.
- **Cost.** Such a mark may keep more of the line's bases.
