# Git without a clone

No one could read a file or a diff, or make a commit, without a clone. Every CI system and agent framework already speaks GitHub's API, so reads follow that.

## Diffs

The choice was a library, or the merge's own Myers diff and rename scores. The merge's are already tested against Git and report their work to the budget,
so no library was tried. A diff needed three things more: ties between renames broken in the order of paths, Git's indent heuristic, and the printing.

`test/github` compared the answers with Git 2.39's on Git's own history to June 2008: 14,633 commits and 207 tags. All of 1,000 sampled commits gave the same diff, byte for byte.
Six comparisons differed, all first in one file with thousands of edits, where Git gives up on the shortest diff. They equal `git diff --minimal`, which the test now uses.

Git was the wrong oracle in one place. With a commit dated before its parent, `git rev-list A..B` listed an ancestor of A. A comparison here asks `Root.Reaches` of each
commit, so dates decide only the order. It walks every commit that either side lacks.

## A blob by its id

GitHub's clients go from a commit to a tree to a blob, each by id alone. Coppice indexes only commits.

| Option | Why not |
|---|---|
| Index every object as it is pushed | It costs every push. |
| Answer from the cache of objects | It would serve what a force-push has dropped, and only on one node. |
| Put the commit in the blob's `url` | Clients build their own URLs. |
| Note the branch under the credential, as a partial clone does | A fleet shares one credential, and would overflow the set. It is kept for large branches. |
| **Note each object of the branch when its commit is shown** | Chosen. A read off trunk costs one more lookup in the index, and the first a write. |

So the API finds objects by the fetch's own search, and sees what a fetch would.

## Short ids

| Option | Why, or why not |
|---|---|
| Search trunk alone | It misses an agent's commits, and now and then gives trunk's in place of one. |
| A second entry in the index for each commit | It costs every push. |
| Ask every partition | 4,096 seeks on each replica, and a proof for each. |
| **Place a commit's entry by its first two bytes** | One lookup lists the ids that begin alike. Earlier formats need a migration step. |

To know that an id is not ambiguous is to prove a miss. So each short id waits for the indexer, and fails while a shard is down.

## Commits

The server builds the thin pack that Git would send, and pushes it. That inflates and hashes a few objects twice, but there is no second set of rules or checks.

A repeated request would get a later date, and so another id. An idempotency key needs storage and a client that sends one, and taking the parent's date would stop a
branch's clock. So after a conflict the server looks between the tip and the parent for a commit with the same tree, parent, author and message, and before it queues a
change for checks it looks among the caller's waiting ones. That second look is not atomic with the queueing.

**A wrong guess** was that the queue would leave out a repeat that had landed. Only a rebase does: with `merge` or `squash`, a repeat undid the revert of its original.
Those now first search the branch. The queue's copy keeps the author's date and names its original, so the request is hashed with that date and the ids are compared.

## Links

go-github expects an archive to be a redirect, and hands `download_url` to plain HTTP clients. A minted token in the URL would have opened the whole repository,
so a link is the same route with a MAC over its path and query.

## Cost

The aims are under 1 ms of CPU for a warm read among 500,000 files, and a commit at no more than a push. These are three runs at `812536a1` on 32 quiet cores, in
`coppice bench history --commits 1000`. The clients were curl and stock Git, and each figure is all the CPU of three nodes, their idle work included.

| | ms of CPU |
|---|---|
| A read of one of 500 files, in turn on one connection | 0.59, 0.60, 0.56 |
| The same, with a new connection each | 0.80, 0.73, 0.79 |
| The same, sixteen at once | 0.32, 0.28, 0.35 |
| A commit of one file, 100 in turn | 7.7, 7.7, 6.6 |
| A push of one file in the same folder, after those | 11.2, 18.3, 18.0 |

Answers were counted and not compared, and one parallel run counted 3,999 of 4,000 in curl's interleaved output. An earlier measurement of a read gave 1.18 ms.
`scripts/bench no-clone`, which goes through a proxy and checks each answer, was not run again. A read's profile is flat: most is HTTP, the read of the ref and the runtime.
