# Open: among a crowd, a partial or shallow clone under new names can lose track of an unlisted branch

**How it showed.** In a repository of over 32,768 refs, a clone's token and user name had both changed. It was refused a file as
[before](bug-partial-clone-cannot-find-blob.md), or `--deepen` [passed over](bug-deepen-misses-unlisted-branch.md) a branch that was
stacked on a deleted one. Nothing is lost, and the clone stays sound.

**Cause.** The request has only an id. The notes of what the clone had fetched were found by its names, and one request may scan only
so many refs (I7).

**Fix.** In part. A shallow fetch now notes its refs under their bases, and not under its names. A partial one notes the commit of
each of the first 16,384 objects of each shared line but trunk's, which is more than a push copies. A search that is cut short
[now makes headway](bug-resumed-search.md), so any other file is found after some tries.

Two cases are left. One is a later file of a line that has dropped out of the 4,096 most recently shared, or that is gone and was
pushed again elsewhere. The other is a branch that no shallow clone has fetched. To close them would take an entry for every blob, and
one from every push that borrows trunk, all under a few keys.

**Cost.** A partial fetch makes a lookup for each such line, up to 16, and the first one writes the notes. A shallow fetch writes an
entry for each base of each ref that it wants, and waits for none.

**Test.** `TestPartialCloneAmongACrowdFindsItsFilesUnderNewNames` and `TestShallowCloneAmongACrowdIsDeepenedUnderNewNames` in
`internal/service/fetch`. `TestPartialCloneAmongACrowdFindsTheFilesOfALongLineUnderNewNames` and
`TestShallowCloneAmongACrowdDeepensWhatItPushedUnderOtherNames` are expected to fail.
