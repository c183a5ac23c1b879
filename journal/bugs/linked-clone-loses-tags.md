# A clone of one branch through a pack link lacked the tags of its old history

**How it showed.** `git -c fetch.uriProtocols=https clone --single-branch` succeeded, and `git describe` then failed or
named another release.

**Cause.** The linked part was taken out of the gap before the gap was searched for tagged commits.

**Fix.** The gap is widened by its tags first.

**Cost.** A linked clone pays for its tags what an inline one does.

**Test.** `fetch-links.txtar` in `test/scenarios/testdata`.

**Found by** the review of bd82da2.
