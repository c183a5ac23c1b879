# A push event garbled an encoded message

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** Names and messages in Latin-1 came with replacement characters, though the API showed them well.
- **Cause.** Events read commits with code of their own.
- **Fix.** Both use `browse.Describe`.
- **Test.** `TestAPushIsDescribedWholeOrMarkedAsTruncated`.
- **Cost.** None.
