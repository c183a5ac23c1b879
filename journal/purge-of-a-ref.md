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
and one scan of the repository's records finds who has or borrows those positions. The queue's rebased copies are sought on trunk alone.
A purge of a shared line takes a second scan, for its borrowers, before it hides anything.

## Wrong guesses

- **That hiding is enough.** A node keeps the objects of recent pushes, as bases for the next push's deltas, for a quarter of the grace period. A writer who knew
  a blob's id could have had it copied into a new file. To shorten that time would have cost most pushes a lookup. So the repository counts its purges, and that count is in the cache's key.
- **That the holders can be named before the fence.** A restore that had already copied the commits could land afterwards, unnamed. The same count now has such a push built again.
- **That only the ref's own lines matter.** The last borrower of a line whose ref has long gone is all that keeps that line. So a purge hides its expired bases too.

## What is left

A node may answer from a listing or a bundle for some seconds more. A round of retirement whose scan spans the whole purge can show another ref's expired line again until its next round.
Neither the time of a purge among millions of refs nor a purge under faults has been measured.
