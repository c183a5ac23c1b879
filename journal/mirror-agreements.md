# Which side of a mirror has moved

**The problem.** The mirror read the ref log to guess who had moved a ref. The log does not say that a change has gone out, and it expires.
So the mirror [undid the old server's work](bugs/mirror-undoes-old-servers-push.md), and [ours](bugs/mirror-forgets-with-the-log.md).

| Option | Why, or why not |
|---|---|
| Remember it in the process | `--once` has no memory. Reasoned. |
| Mark a ref as the mirror's once it has gone out | The old server could then delete a branch that was made here. Reasoned. |
| **Store the last tip that both sides had** | Chosen. It is the base of a three-way merge. |

The first plan let ancestry decide whenever both sides had moved. That [brings back a commit that one side dropped](bugs/mirror-undoes-rewind-when-old-server-moves.md), so such a ref is held.

**Whose word counts.** A writer who could set trunk's agreement to the old server's newest tip would have the mirror force that server back.
To accept only the ref's present tip would refuse the mirror's own record whenever a push came just after. At first each credential had its own set, and one [missed what was done under another](bugs/mirror-goes-by-a-stale-agreement.md).
Now all share one note, which names its witnesses. It is *in doubt* for a caller unless that caller or an administrator is among them.

**A difference is not a wish.** The first version forced or deleted whatever had stayed at the agreed tip. That was the wrong guess: a [recovery here](bugs/mirror-spreads-a-recoverys-loss.md)
and a [restore there](bugs/mirror-forces-a-trunk-that-was-made-here.md) look the same as a force-push.

| Evidence for forcing there | Why, or why not (all reasoned) |
|---|---|
| The log alone | It does not say that the change has gone out. |
| The agreement alone | It is in another shard than its ref, and is written later. |
| The times of the two records | A push can come between a listing and the agreement's write. |
| **An agreement that is not in doubt, and the log's entry** | Chosen. With an empty log, the ref is held. |

The old server gives no such evidence. So a ref that was made or last pushed to here takes only fast-forwards, and a branch that is merged and deleted there is named until someone deletes it here.

**Order.** Agreements are read before the listings. Read after, a rival mirror's newer agreement would make the old server's earlier tip look like a force-push.

**With no agreement** nothing is forced or deleted there, and the log can only hold a ref. That covers format 3, the first round after it, and a restored repository.
Backups leave agreements out on purpose: one that was newer than its saved ref would force the old server back.

**What is left.** A restore of the old server is followed for refs that came from it, and that the mirror moved last.

We long listed a loss here: that with no ref log, a crash just after an inward update leaves a stale agreement, which forces the old server. We began to put agreements in doubt before inward updates too,
at one more write for each ref. The test for it, `TestAStaleAgreementForcesNothingWhereThereIsNoLog`, passed without that. A record no longer stands in for an entry, so with no log nothing is forced.

**Costs,** by count. Each round reads one page for each 1,000 mirrored refs. It makes one more write for each ref that comes in, two for each that goes out, and a dry run of each push out.

## A fast-forward may undo a rewind

**The problem.** Four bugs each put back a commit that had been forced off. The import looked for the very tip that was dropped, and the mirror only at the agreed tip.
Both took a silent log for a clean one.

**The rule,** in `importer/trail.go`: a branch is wound forward only if it gets no commit that a person has dropped from it, since it last had the other side's tip.
Its record shows that if an import or a mirror moved it last. Otherwise the log must reach back to such a move, to the branch's creation, or, for a mirror, there must be an agreement.
One `git merge-base` compares the new tip with every dropped one. A mirror lets a merge of the two sides pass, since that is how people release a ref.

| Option | Why, or why not (all reasoned) |
|---|---|
| Compare only the tips in the log | One push can bring two commits, and the source have just the first. |
| Hold after any force-push | Every amended branch would be held. |
| Use the agreement's time to place it in the log | A push can come between a listing and that write. So the first time that the branch had the agreed tip counts. |
| **Fetch the dropped tips, and compare histories** | Chosen. |

**The price.** The log lasts for days, and dropped commits for hours. Once they are gone from both the cluster and this machine, an amendment looks like a rewind, and the branch is held.
