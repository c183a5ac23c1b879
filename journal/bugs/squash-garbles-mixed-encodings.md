# A squash garbled mixed encodings

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** The messages of a squash were joined as bytes, under the first commit's `encoding`.
- **Cause.** The queue never read that header. Nor did it for a subject, or for the name of a branch in a merge's message.
- **Fix.** Texts of different encodings are converted to UTF-8 by `charset.Decode`, which the API and the events use too. One that cannot be converted is refused. The API had used the web's names, in which Latin-1 is Windows-1252.
- **Test.** `TestASquashHasOneEncoding`, `TestASubjectIsShownInUTF8` and `TestACommitIsDecodedAsByGit`.
- **Cost.** None.
