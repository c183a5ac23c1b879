# What a commit of the queue stands for

**Problem.** A change must not land twice, so each copy that the queue makes needs the list of pushed commits that it stands for. The pack index has it.
But a clone can bring the copy back to another line, or to a mend, and then only the index knew the list. That made a store of hints primary.

| Option | Cost | Why not |
|---|---|---|
| Keep the list in the index | A write to a wide quorum before each batch's swap, and a read from all replicas for each copy that is pushed | It can be lost, and nothing can tell that it was. |
| A record in the ref store for each copy | 576,000 keys a day at 400 landings a minute, each in etcd's memory for ever, and a second swap for each | Too large. |
| Ask the lines that hold the commit | A search by id for each copy | No line may have it any more, and a mend is for the one that did. |
| A header in the commit | About 60 bytes | Any writer could land a commit that claims another's change, which would then be answered "already on main". |
| **A signed header** | 89 bytes for one id, one HMAC, and no call | |

The HMAC covers all the rest of the commit. `git commit --amend` keeps headers that it does not know, and the result then stands for nothing. Nor does
a copy from another repository. The key is the repository's own and is not derived from the cluster's secret, which may be changed.

The list must be known before the commit is hashed, and a commit that a rebase leaves out is added to the list of the copy *before* it. So a rebase first
makes all its trees and then its commits. That replaced a second pass over the whole change, and keeps more commits as they were pushed.

**Older commits** cannot be signed. A migration moves their lists from the index to the ref store, which is the second option for a set that no longer
grows. It flags the repositories that have any, and only those still look up a commit with the zone `-0000`.

**What is not in a header.** A commit that a rebase keeps as it is may stand for a merge after it that had no edit. Only its pack says so. If that is
lost, the merge has nothing to land again.

## Finer points, as built

Commits from before there was a key have their lists in the ref store.

If a queue stalls or falls silent, the gateway offers its change to the next. It goes on listening to the first, which may still land the change,
so a refusal is final only once both have answered. Slowness alone moves no change, since two queues for one branch only race.
