# A push event cut a message untold

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A squash's message of 20 KB lost its trailers, with no `truncated`.
- **Cause.** The cut was made apart from the mark, and by bytes. So was that of a name.
- **Fix.** One function cuts, between characters, and sets the mark.
- **Test.** `TestAPushIsDescribedWholeOrMarkedAsTruncated`.
- **Cost.** None.
