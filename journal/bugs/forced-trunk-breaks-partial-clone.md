# Deleting a topic broke a `blob:none` clone, if its commits had once been on trunk

**How it showed.** Commits went to trunk by mistake, were pushed as a topic, and trunk was forced back. A `blob:none` clone was made after that. Two grace periods
after the topic was deleted, its checkout failed with "not our ref". A model testing [the earlier fix](deleted-topic-breaks-partial-clone.md) found it.

**Cause.** A line was taken to last by the name of its ref, and a former line keeps that name.

**Fix.** A line lasts in full only while it is its ref's present one. A former line lasts as far as trunk borrows it.

**Cost.** A fetch that filters blobs reads its node's recent copy of the record of each protected ref whose shared line it meets. It is sent the files of such a ref's
former lines, unless trunk borrows them. A force-push that the copy does not show yet counts as one made after the clone.

**Test.** `TestABloblessCloneIsSentTheFilesThatAProtectedRefHasDropped` in `internal/service/fetch`.
