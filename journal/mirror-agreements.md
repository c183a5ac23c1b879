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
To accept only the ref's present tip would refuse the mirror's own record whenever a push came just after. So administrators share one set, and any other credential has its own.

**Order.** Agreements are read before the listings. Read after, a rival mirror's newer agreement would make the old server's earlier tip look like a force-push.

**With no agreement** nothing is forced or deleted there, and the log can only hold a ref. That covers format 3, the first round after it, and a restored repository.
Backups leave agreements out on purpose: one that was newer than its saved ref would force the old server back.

**What is left.** A crash between a push out and its record sends that change again, if the old server takes it back before the next round.

**Costs,** by count. Each round reads one page for each 1,000 mirrored refs, and makes one more write for each ref that it moves.
