# Among a crowd, a partial or shallow clone under new names lost track of an unlisted branch

**How it showed.** In a repository of over 32,768 refs, a clone's token and user name had both changed. It was refused a file as
[before](partial-clone-cannot-find-blob.md), or `--deepen` [passed over](deepen-misses-unlisted-branch.md) a branch that was
stacked on a deleted one.

**Cause.** The request has only an id. The notes of what the clone had fetched were found by its names, and one request may scan only
so many refs (I7).

**Fix.** A partial fetch notes the commit of every tree and blob of each shared line but trunk's. At first it stopped at 16,384 objects and 16 lines.
For `--deepen`, the push that borrows a line notes its ref under that line, where at first only shallow fetches did. To note the borrowers of trunk so
would put every push under a few keys. So if trunk has dropped the commit, or the notes are full or cannot all be read, and no ref that was asked
reaches it, the request is refused with the remedy. To deepen on a guess could cut the clone's other branches short.
At first it still guessed once trunk had been deleted and another branch named in its place, so the catalog now keeps the last 16 former trunks.

**Cost.** The first partial fetch of a shared line waits for an entry for each of its objects, and later ones make a lookup for each such line. A push that
takes a new base other than trunk waits for one more entry, which is kept for as long as the repository is. Among a crowd, `--deepen` is refused at a commit
that trunk has dropped, until that is reclaimed or a ref that reaches it is named.

**Test.** `TestPartialCloneAmongACrowdFindsTheFilesOfALongLineUnderNewNames`, `TestShallowCloneAmongACrowdDeepensWhatItPushedUnderOtherNames` and
the tests beside them in `internal/service/fetch`, and `TestARepositoryRemembersItsFormerTrunks` in `internal/server/api`.
