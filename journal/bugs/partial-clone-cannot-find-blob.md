# In a repository of over 32,768 refs, a partial clone was refused files that had been left out

**How it showed.** The checkout of an unlisted branch failed with "is not in the index of commits". Either 4,096 other
lines had been shared since, or the file's shared line was gone and only a private copy was left.

**Cause.** A blob was omitted from any shared line, and nothing recorded where it was.

**Fix.** A fetch with a filter notes its refs in the index, under its credential and its user name, and a search for
wants tries those. To index each omitted blob would cost far more, and a checkout from the cache never lists its blobs.
At first the fetch failed if the index could not take the note. It now goes on without.

**Cost.** Up to two index entries, on a quorum, for each ref but trunk that a fetch with a filter wants. A forwarded
fetch carries its caller. A clone is left with the old search if both its names have changed, or have since fetched
4,096 other refs, or if it wanted over 1,024 refs at once.

**Test.** The two `TestPartialCloneOfACrowdedRepository` tests in `internal/service/fetch`.

**Found by** the review of bd82da2.
