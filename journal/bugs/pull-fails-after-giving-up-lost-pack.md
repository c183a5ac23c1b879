# Clones could not pull, though they needed nothing of a lost pack

**How it showed.** Trunk was forced back past a lost pack, and `fsck` passed. A fresh clone worked, but `git pull`
failed with "the server has lost part of this history".

**Cause.** A have is looked for past what is wanted of a line, newest pack first, and any failure ended the fetch. The
index of a mirror's private lines, and the choice of whether to ask for more haves, failed in the same way.

**Fix.** A have that is not found only makes the pack larger, so all three pass over a pack that has no copy. A search
of one line now goes on past such a pack, and fails only if no other has the object.

**Cost.** None.

**Test.** `TestWhatComesBeforeALostPackCanBePulled` and `TestAMirrorCanPullPastALostPack` in `internal/maintain/mend`.

**Found by** the review of bd82da2.
