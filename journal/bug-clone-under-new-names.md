# Open: among a crowd, a partial or shallow clone under new names can lose track of an unlisted branch

**How it showed.** In a repository of over 32,768 refs, a clone's token and user name have both changed, or have both
fetched 4,096 other refs since. It is refused a file as [before](bug-partial-clone-cannot-find-blob.md), or `--deepen`
[passes over](bug-deepen-misses-unlisted-branch.md) a branch that was stacked on a deleted one. Nothing is lost, and the
clone stays sound.

**Cause.** The request has only an id. The notes of what the clone has fetched are found by its names, and one request
may scan only so many refs (I7).

**Fix.** None. It would take an index of every blob, or of every line's borrowers, which each push would have to write.

**Cost.** None. The remedy is a `/~/PREFIX` URL that lists the branch.

**Test.** `TestPartialCloneAmongACrowdFindsItsFilesUnderNewNames` and
`TestShallowCloneAmongACrowdIsDeepenedUnderNewNames` in `internal/service/fetch`, which are expected to fail.
