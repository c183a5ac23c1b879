# Owners in place of views

## Problem

A [view](views.md) was a set in the index of the refs that a token and user name had lately used. It did three jobs: it said what a fetch listed,
what a push could delete, and what a push was shown. These faults were each reproduced from outside.

- A renewed token had an empty view. Jujutsu prunes at every fetch, so it abandoned its user's commits.
- A fetch by name widened what `--prune` deleted. The canaries against that took 327 KB for a full view, and two negative refspecs still got past them.
- A listing needed the view whole. After two nodes' restarts, plain pulls failed until the dead one was replaced.
- Every fetch by name was a read of the index and then a durable write. A read token had no view, so a reviewer's `git fetch` left an old commit.

Only the third job has to be a guess, since Git asks before it names a ref.

## Options

| Option | Why not |
|---|---|
| Hide refs by prefix, as `hideRefs` does | One's own branch can be neither forced nor deleted. |
| List by URL, credential and policy alone | After `git fetch origin NAME`, a lease says "stale info" for ever. Git sends nothing that could be answered. |
| A folder for each user, on one shard | It serves only names that hold the user's, and changes the slot of every key. |
| Exact views, in the ref store | Five fetches a push would be 15,000 Raft writes a second at the target. A fetch would still widen a prune. |
| Tips in the hints | With a stale tip, `git push -f` back to it says "Everything up-to-date". |
| **Owners in the record, and hints for the rest** | Chosen. |

## Decisions

**A credential goes by its name, and not its id.** Old records already hold the name, so none is rewritten. Names are unique, and survive a backup.

**Renewed tokens share a place.** At first the oldest pusher gave way to a fifth. Random games beside stock Git then found refs that left a listing with only three people
at work, because others had renewed their tokens. So an owner whose user name has another place goes first.

**The ref store indexes opaque labels.** It knows nothing of records, so `repo/owners` gives it one pure function. The table holds every key that etcd has, and a query
filters by the slot table. That is why migration and recovery needed no code. The scan at start goes on at whatever revision the table has reached, so it pins no history.

**The table is pages of sorted rows.** Three million refs of 45,000 users take 68 bytes each and 60,551 pointers in all (`BenchmarkRowsOfThreeMillionRefs`). The estimate had been
half that, which left out the names. To remove a row the table reads the ref's earlier value from etcd, where a second index would have doubled the memory.

**The query for owners is a call of its own.** The plan was for the refresh to carry the waiting callers. But a refresh is the same for every gateway, and so could be shared
among them, which it cannot once it depends on who waits. The cost is a second call to each shard for a batch of wide fetches, in the same round trip.

**Fair shares were not enough.** A thousand SSH keys that are all called `git` would each get less than one of 256 places. So the caller's own credential keeps 64.
The first query then read 256 rows of every credential, which for such a name is all of them. Now equal credentials give way in a fixed order, and not by time,
so a query looks at a few hundred rows at most.

**One mark hints all of a caller's refs.** The plan was for a wide fetch to hint each owned ref. With 256 refs and 128 places, every fetch would have rewritten the other half.
The mark is one entry. It costs that caller's pushes a call to every shard and one more trip, while it lasts.

**Each hint is written to two sets,** in one call. With one set for a user name, a few strangers could fill what a read returns. Cells chosen by a hash of the name would
lose one of 16 names in a ninth of cases, even with 1,024 cells.

**A shared name is told by its refs.** A rate of pushes would miss 300 agents that each push every twenty minutes. A count of refs would take one bulk push for a fleet.
So it is 200 different tips.

**A reader's hint is paid for unread.** Every read token has a quota on notes, and the toll read a set to learn whether a member was new. That took a reader's
fetches from 7 calls to the index for each push to 20. Now the toll charges blindly while three quarters of the quota are left, and a full set of hints is free.

**A fetch lists the hints of pushes that made no owner.** At first it listed only those of fetches. Then `git fetch` did not bring the branch of which Git had just said
"fetch first", and a push of a commit that the branch already had was followed by a prune. To list every hint of a push would have each plain fetch read its caller's own refs twice.

## Counts

Three nodes ran `coppice bench --rate 20 --users 100 --fetches 5 --duration 15s` on unlisted branches, once for each column. The machine was crowded, so times say nothing.

| For a push and its five fetches | Views | Owners | Views, fetching by read token | Owners, the same |
|---|---|---|---|---|
| Reads of the index | 11.6 | 2.3 | 3.0 | 2.2 |
| Writes to the index | 9.0 | 10.2 | 4.1 | 10.0 |
| Mean bytes of the advertisement | 3,269 | 913 | 3,484 | 986 |

A fetch's writes no longer wait for a disk. A read token's are new, and are the price of listing what it has fetched. At 100 pushes and 20 wide fetches a second,
the owner tables took 0.3% of the nodes' CPU.

## What went

The canaries of refs and their cuts, compression on the fly, surveys and the index's notes of folders, the views' logical clock, the wait that grew with slow reads, and the index's wide quorums.

## Finer points, as built

A request waits briefly for its hint if the caller may push that ref, since the next push may come through another gateway.
If a caller's own ref turns out to have no hint, one *mark* hints them all, and their pushes then ask the owner tables.

A caller is *hot* while over 160 of its requests a second leave hints. Each gateway then reads and writes those four times a second.

Past a name's 256 refs, the credential that has the most loses its oldest.

These are the rarer cases that a user may meet. A push is also shown up to 128 refs that its caller pushed within five minutes, and after a plain `git fetch` all
their own. It is shown trunk only if it may move that. `git push origin :` passes over a ref that it is not shown. `--tags` and `--follow-tags` call each such tag new,
and leave an existing one alone. `git ls-remote --tags` lists unlisted tags. A remote's last refspec misses unlisted refs if it is a glob that begins with a branch's name.

Once one user name has branches at 200 different commits, a fast-forward of its own work lands unshown, even under `--force-with-lease=NAME:`.
Use `-o create-only` to claim a name.

A shard that is only slow is waited for. Once it has been down for 1.25 s, its hinted refs and trunk are shown with the id `ffff…f`.
Left out, they would pass for absent, and `git push origin :` would succeed without them.
