# A purge ends one ref's grace period

## The problem

An administrator deleted a branch that had a private key. A read token still fetched the file by its id, and the agent that had pushed it
restored the branch. Both are as designed for the grace period, which is an hour.

## Options

| Option | Why not |
|---|---|
| A list of forbidden ids in the catalog | Every reader must consult it, it grows for ever, and a fetch copies byte ranges without looking at ids. |
| A flag on the pin, which workers heed | Retirement rests for a quarter of the grace period, so it would need a way to be woken, and each of 15 places that ask a pin's age would need the flag. |
| **Date the pins far back, and hide them at once** | Chosen. Restores, leases, backups, expiry and retirement already go by that date. |

The command does for a few lines what a round of retirement does, with the same functions. It deletes nothing, so the fence is as it was.
If it dies halfway, the workers finish. Only the first option was ever likely to stop a client from pushing the commits again, and a rule on secrets does that better.

## Naming the holders

A small line is copied and a large one is borrowed, so a holder is found in two ways: the shards say which lines have the history's oldest commits,
and one scan of the repository's records finds who has or borrows those positions.
A purge of a shared line also scans for its borrowers, before it hides anything.

The queue's copies have other ids, and any branch has a queue. In 0.5 they were sought in trunk's index alone, which missed squashes, candidates and other branches.

| Option | Why not |
|---|---|
| File a copy under its originals in the shards' tables | Every table would be built again, and a root does not list a squash's parts. |
| Read only trunk and `refs/queue/` | A copy on `develop` would be answered with "no other ref". |
| Read every line's own commits, up to a bound, and be unsure past it | Built first. It was [always unsure](bugs/purge-is-always-unsure-in-a-large-repository.md) in a large repository. |
| **Read them all** | Chosen. What the history's oldest commits cover is skipped, since no ancestor is a copy. |

## Wrong guesses

- **That hiding is enough.** A node keeps the objects of recent pushes, as bases for the next push's deltas, for a quarter of the grace period. A writer who knew
  a blob's id could have had it copied into a new file. To shorten that time would have cost most pushes a lookup. So the repository counts its purges, and that count is in the cache's key.
- **That the holders can be named before the fence.** A restore that had already copied the commits could land afterwards, unnamed. The same count now has such a push built again.
- **That only the ref's own lines matter.** The last borrower of a line whose ref has long gone is all that keeps that line. So a purge hides its expired bases too.
- **That the count need stop only pushes.** Changes on their way to the queue, workers' scans and cached records all carry history too. It now fences each.

## What is left

A node may answer from a listing or a bundle for some seconds more. A squash that lists no parts, as those of 0.3 do, is found only by its last commit.
A cached record takes the count of purges when it is kept, so a read that stalls for a whole purge could serve for the readers' grace if its shard then falls silent.
The time of a purge among millions of refs has not been measured.
