# What a large repository lists

## Problem

A stock client is told the refs before it says which it will push. Hiding refs breaks leases and short deletes, and
a client that owns nothing it is shown uploads its whole history. So each caller needs a listing of their own, on the
path of every push, that is right through any gateway at once. Costs below are counts that the tests in
`internal/service/advertise` assert, on 64 shards.

## Decisions

**The view is read for every advertisement, and never cached.** A cache would save one hint read, but after a fetch by
name through one gateway, a lease through another would fail with no request that the server could learn from. A
push costs one read of the view and one trip to the shards of its refs. The write is skipped when the copy read a
moment ago has the ref near the top, and otherwise goes in the same call as the push's other hints.

The copies were first kept in the same kind of cache as everything else. Its admission policy favours frequent keys,
which is wrong here: with many users, a copy is used exactly twice. Two generations of a plain map replaced it.

**Served commits take fixed slots in the same set.** A set of their own would be a second read. As ordinary members
they would let a client that fetches every minute push out its own branches. Replacing the commit that a fetch
"had" fails when two clones under one name stand at the same commit. So there are eight slots for fetches, chosen by
the commit's id with no read, and eight for clones, which are rare enough to read first and take the oldest.

**The ladder is short.** Exactness comes from the served commits. The ladder is for strangers, and has one rung per
doubling: 10 for 1,000 commits. Rungs sit at multiples of their distance, so as trunk grows a gateway reads only the
few that are new, once a second, in the background.

**A shared user name is detected from the view itself.** A rate limit on each gateway was the first idea, but with a
hundred gateways each sees too little to trip it, while the view's three nodes see everything. A view in which 120
requests have each added a ref within 750 ms is *crowded*, which every gateway can tell from the stamps. It is then
read and written four times a second per gateway, and lists 24 refs. In `TestSharedUserNameIsNoHotSpot`, 2,000 pushes
through three gateways make at most 30 reads and 30 writes of it.

**"A short wait" for a slow shard is 750 ms, once.** A wait of tens of milliseconds would leave refs out during every
election, and each one left out is a force-push refused. So a listing waits out an election; a shard that outlasts
that is not asked again until a background probe hears from it, and costs listings nothing meanwhile.
Since [a later change](small-fetches.md#what-is-shown-must-not-depend-on-a-slow-machine), that holds only for a shard whose members are down.

**Tags were listed from a copy,** until [listings](listings.md) replaced that. Reading 64 tags for each fetch would reach most shards. Each gateway keeps their tips,
looks four times a second for a stamp that says a tag was pushed, and reads them again only then or after 5 s. A tag
that is asked for by name is always read. Branches are never listed from a copy.

## What went wrong

The gateway added `symref=HEAD:...` to a version 0 advertisement whose writer added one too. Git before 2.40.1 loops
for ever on two, allocating as it goes, and took the development machine's memory with it. No test of the parts could
see that; the first with stock Git did.

## Names that a fetch guesses

A fetch by name writes the view beside its read, so it adds names that may not exist. A model reading the code found that 144 of them filled
the members that are read, and hid the user's own branch. The fetch now withdraws a name that it did not find.

Removing the ref's own member would have been less code. But a push writes the view before it commits, so a fetch of the same
name at that moment would remove what the push had written. A guess is therefore a member of its own. What is left: removals
count towards a stored set's 4,096 members until they expire, a minute later.

A guess has one copy until the writer's next call to the other owners. A second copy at once would cost a call for each
fetch, and a reader cannot know which gateway holds the rest. So one node's death can still lose it, as `docs/users.md` says.
