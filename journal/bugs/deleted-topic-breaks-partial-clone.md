# Deleting a large topic broke a `blob:none` clone

**How it showed.** A topic of over 1 MiB was amended, tagged or built on, and then cloned with `blob:none`. Two grace periods after it was deleted, its
checkout failed with "not our ref". A model testing Git's clients found it.

**Cause.** A filter omitted the blobs of every shared line, as if only long-lived branches had one. But a push shares any line that is too large to copy.

**Fix.** Blobs are omitted only from trunk's line, from the parts of others that trunk borrows, and from the shared line of a ref that can be neither forced nor deleted.
`tree:0` is as it was, since it leaves out a topic's trees anyway.

**Cost.** A `blob:none` or `blob:limit` clone is sent the files that only an unprotected branch has, though that branch is long-lived. It always was if
nothing borrowed from the branch. A fetch that needs such a line reads its node's copy of trunk's record.

**Test.** `TestDeletingATopicWhoseLineIsSharedBreaksNoBloblessClone` in `internal/service/fetch`.
