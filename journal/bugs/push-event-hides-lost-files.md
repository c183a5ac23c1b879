# A push event hid lost files

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** One commit of 3,001 files listed 3,000, with no `truncated`.
- **Cause.** The diff had already been cut to the same limit, and kept that private.
- **Fix.** The event asks the diff whether it is whole.
- **Test.** `TestAPushIsDescribedWholeOrMarkedAsTruncated`.
- **Cost.** None.
