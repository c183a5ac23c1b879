# A change landed twice once its branch had been merged through the queue

**How it showed.** A change landed on `dev`, which reverted it. `dev` was merged into trunk with `-o merge`, and then fast-forwarded to trunk.
A later change that was built on the first landed it again, and so undid the revert. A tester of the core found it.

**Cause.** A root lists the pushed commits that the queue made it from. That list went with a root that was copied from a line, but not with
one that was sent in a pack, by the queue or by a client. So trunk's copy had none, and the fast-forward left the only line that did.

**Fix.** A push looks up such a commit in the index, which [has the list too](bug-mend-forgets-landings.md). The queue now puts it on a quorum there
before its swap. The queue's copies have the time zone `-0000`, and no other commit is looked up. A batch ends with a change that brings one.

A tester of that fix found three gaps, which are closed too.

| The list was lost if | Now |
|---|---|
| The queue rebased the copy, and so made a copy of it. | The queue looks up the copies in a change, and whatever they become stands for the same. |
| The queue kept the copy, and left out a merge just after it. The copy then stood for that merge alone. | The same. |
| The push's node was cut off, and took its own empty answer for the index's. | The read needs a quorum, and waits up to 5 s for one. So does a mend's. |

**What else was weighed.** To look up every commit would cost each push a round trip. To put the list in the commit would let anyone forge one, and
so have another's change acknowledged and dropped. To hand the list to the queue with the change would do nothing for a client that sends the commit again.

**Cost.** A batch waits for its index entries, while its pack is being written. A batch that loses its race leaves them behind, for good.
A push makes one read of the index for each such commit that it is sent, and fails if no quorum answers.
A copy that was made before this fix has no mark. Nor has a pushed commit that the queue kept, which can stand for a merge that was left out.
A commit that is sent again while the index has lost its entry, or a fallback replica has yet to hand that over, may be stored with no list.

**Test.** `TestACopyThatIsSentAgainStillStandsForWhatLanded` and the four tests after it, in `internal/service/mergequeue`.
