# Exact listings

## Problem

What a caller was shown came from hints that were evicted, so commands succeeded and misled with no fault at all.

| Flow | Before |
|---|---|
| `git push origin :` with 150 own branches | exit 0, and 128 moved |
| A reviewer names 17 branches, and then fetches | exit 0, and the first is stale |
| A lease on absence, by a client with 200 branches | lands, since the client passes for a fleet |

## The rule

A caller is shown every ref that it owns. A fetch also lists all that it has named, and a push the last 16 of those. Past a bound, the command says so.

This is the simple form: every push asks every shard's owner table. It is meant to be replaced by rows that keep a caller's refs in one place, behind `ownRefs` in `advertise/own.go`.

## Decisions

**A fleet is declared.** Marks, the overflow set, hot callers and the guess at 200 tips are gone. The plan was that a shared credential remembers nothing. But the migration declares a bot
or a person with 200 branches too, and Jujutsu abandons what it is no longer listed. So a shared credential keeps what any caller had before: its latest 256 refs and 16 names.

**The migration declares user names, and not whole credentials.** The guess went by the name. One token often serves thousands of names, and one bot among them would have cost all the others their exact listings.
It also declares a name with 5,000 refs at few commits, which was no fleet but would soon meet the bound. It cannot find a name that was only hot, since that was never stored.

**Past 10,000 own refs, the listing fails.**

| Option | Why not |
|---|---|
| Refuse the creation that passes the bound | One push can make a million, and the count would need every shard. |
| List the latest, with a warning | A listing has no channel for one. `git push origin :` may then send nothing more. |
| No bound | An undeclared fleet would have each push read millions of refs. |

Only the caller's own credential counts, or any token could block a name. Other credentials' refs under that name share the rest of the 10,000.

**Names are forgotten only when that can be said.** The plan was for the fetch that displaces a name to say so. But over HTTP, Git shows a message only beside a pack, and a fetch of a commit that
the clone has asks for none. To fail the fetch at the bound would break CI that gives every job one user name. So names gather from 1,000 to 2,000, a fetch with a pack then forgets and tells,
and only a caller that reaches 4,096 with no pack at all is failed, once.

**Hints go to every healthy replica.** The first idea was to fail a push whenever both a shard and its caller's quorum in the index were away. But two dead nodes of six take a shard and, with it, the quorum
of about a quarter of all callers, so a dead shard would have stopped others' refs. With a copy on each replica, the one that is left can vouch.

**A hint comes before the swap.** Written beside it, a crash between the two leaves an own ref with no hint. That costs a creation one more trip and a sync.
It had one surprise: the guard against twins took the push's own new hint for something that the push had been shown. `unshown-twin.txtar` caught that.

## What is left

- One replica cannot know of hints that were written beyond a partition. So if a partition leaves working shards on both sides, and a caller makes a branch on one and pushes matching branches on the other, that one is passed over.
  To that node, the far side looks the same as two dead nodes.
- A ref has no hint if every replica of it was lost, or its owner has not pushed for 90 days, until that owner's next push with every shard up.

## Counts

Calls for one command on 12 nodes with 4 shards, through a gateway with no other client (`TestTheCostOfAPushAndItsFetchesDoesNotRise`).

| | Before | After |
|---|---|---|
| A push | 9 | 15 |
| A first push | 11 | 18 |
| A fetch by name | 8 | 11 |

The figures for before are that test's bounds.
