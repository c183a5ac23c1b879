# A change landed twice once its branch had been merged through the queue

**How it showed.** A change landed on `dev`, which reverted it. `dev` was merged into trunk with `-o merge`, and then fast-forwarded to trunk.
A later change that was built on the first landed it again, and so undid the revert. A model testing the core found it.

**Cause.** A root lists the pushed commits that the queue made it from. That list went with a root that was copied from a line, but not with
one that was sent in a pack, by the queue or by a client. So trunk's copy had none, and the fast-forward left the only line that did.

**Fix.** A push looks up such a commit in the index, which [has the list too](mend-forgets-landings.md). The queue now puts it on a quorum there
before its swap. The queue's copies have the time zone `-0000`, and no other commit is looked up. A batch ends with a change that brings one.

A model testing that fix found three gaps, which are closed too.

| The list was lost if | Now |
|---|---|
| The queue rebased the copy, and so made a copy of it. | The queue looks up the copies in a change, and whatever they become stands for the same. |
| The queue kept the copy, and left out a merge just after it. The copy then stood for that merge alone. | The same. |
| The push's node was cut off, and took its own empty answer for the index's. | The read needs a quorum, and waits up to 5 s for one. So does a mend's. |

A model that set out to break that found three more.

| The list was lost if | Now |
|---|---|
| A merge brought in a copy that lay behind a squashed commit. The second fix had the queue's push look nothing up, and the queue looked only at commits still to land. | The queue's push looks up copies like any other, and the batch ends there. |
| A rebase kept a pushed commit, which has no mark, and then had it stand for an edit that was left out. Sent again, the change was refused, and that edit alone landed again. | Such a rebase copies every commit. One that leaves out only merges still keeps them, since no edit can come back. |
| Fallback replicas took the entry for two owners, and the reader asked those two. | The entry is written and read as a view is: to a wide quorum if the owners have none, and from all. |

The loss of every copy of an entry is [open in part](lost-index-forgets-landings.md).

**What else was weighed.** To look up every commit would cost each push a round trip. To put the list in the commit would let anyone forge one, and
so have another's change acknowledged and dropped. To hand the list to the queue with the change would do nothing for a client that sends the commit again.

**Cost.** A batch waits for its index entries, while its pack is being written. A batch that loses its race leaves them behind, for good.
A push makes one read of the index for each such commit that it is sent, and fails if no quorum answers.
That read, and a mend's for each commit, calls up to three times as many nodes as there are replicas, where it called a majority of the replicas.
A commit that is copied only to carry a list loses its id and its signature. A copy that was made before this fix has no mark.

**Test.** `TestACopyThatIsSentAgainStillStandsForWhatLanded` and the tests after it, in `internal/service/mergequeue`.
`TestAReadOfWhatHasLandedSeesWhatFallbackReplicasTook` in `internal/store/index`.
