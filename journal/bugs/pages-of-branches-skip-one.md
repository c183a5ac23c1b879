# The pages of branches could skip one

**Found by** a model testing from outside.

**How it showed.** A branch was deleted while a client followed the links of GitHub's `/branches`. Another, which was there throughout, was on no page.

**Cause.** A link carried only a page's number. `/tags` and `/git/matching-refs` share that code.

**Fix.** The link to the next page has the last name, and that page begins after it. That left the clients that keep only the link's number, as go-github does, and those that count.
For them the cache keeps the last name for five minutes, by caller, list and page, and the next page begins no later. Walks of one caller look alike, so each begins at the least of their ends.
With no end to go by, a page gets 409 if the pins show a ref before it that the listing did not count.

**Tried first.** Every counted page was refused for the grace period after any deletion, and the link's number was then a hash of the last name. Where agents work, that refused a counting script always.
A model testing from outside found three more faults. 4,096 force-pushes passed for a deletion. A ref that was made again after the listing was excused, so a page still skipped. A hash was of no use once its ref was deleted.

**Cost.** A page makes up to two calls to the cache. If one caller's walks overlap, or one was abandoned within five minutes, a page may repeat refs.
After a deletion, 409 is still the answer to a page that is asked for out of turn or after five minutes, whose end the cache has lost, or that 16 of the caller's walks are waiting to ask for.
Such a page reads all the pins before it, with no bound but the call's time.

**What is left.** A page can skip a ref if it goes by the end of another walk of the same caller. That takes a deletion, and a walk whose own end is missing: lost, expired, used by a repeated request, or not yet written, as when pages are asked for at once.
The first fix refused those. With no end at all, a page can skip a ref whose pin has gone: on nearly full disks, or after the grace period.

**Test.** `TestTheLinkToTheNextPageSkipsNoRefAfterADeletion`, and those in `internal/server/api/github_ref_pages_test.go`. `TestARepeatedPageDoesNotGoByAnotherWalk` is expected to fail.
