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
It first declared every name with 200 tips, and so took a person's exact listing away at 300 branches. Now the name must also have 1,000 refs: a smaller fleet is shown them all, and needs no declaration.
It also declares a name with 10,000 refs at few commits. It cannot find a name that was only hot, since that was never stored.

**Past 50,000 own refs, the listing fails.** The bound was 10,000, which stopped a loader of 33,000 branches and a bot with 10,050 release tags, both of which had worked.
Such a loader is now slower at the plain URL, since Git matches each refspec against every ref that it is shown. With a shared token it is not.

| Option | Why not |
|---|---|
| Refuse the creation that passes the bound | One push can make a million, and the count would need every shard. |
| List the latest, with a warning | A listing has no channel for one. `git push origin :` may then send nothing more. |
| No bound | An undeclared fleet would have each push read millions of refs. |

Only the caller's own credential counts, or any token could block a name. Other credentials' refs under that name can fill the listing up to 10,000.

**Names are forgotten only when that can be said.** The plan was for the fetch that displaces a name to say so. But over HTTP, Git shows a message only beside a pack, and a fetch of a commit that
the clone has asks for none. To fail the fetch at the bound would break CI that gives every job one user name. So names gather from 1,000 to 2,000, a fetch with a pack then forgets and tells,
and only a caller that reaches 4,096 with no pack at all is failed, once.

**Hints go to every healthy replica.** The first idea was to fail a push whenever both a shard and its caller's quorum in the index were away. But two dead nodes of six take a shard and, with it, the quorum
of about a quarter of all callers, so a dead shard would have stopped others' refs. With a copy on each replica, the one that is left can vouch.

**A hint comes before the swap.** Written beside it, a crash between the two leaves an own ref with no hint. That costs a creation one more trip and a sync.
It had one surprise: the guard against twins took the push's own new hint for something that the push had been shown. `unshown-twin.txtar` caught that.

**A push searches few of its caller's lines in an outage.** It may have left out objects of any ref that it was shown, so it now searches up to 1,000 own refs for a missing one. But each line can wait
for a dead shard, so then it searches only the latest 16, as before.

**What a model testing from outside found,** in the first form.

| Wrong guess | What happened | Now |
|---|---|---|
| A shared credential needs no hints. | With a shard down, 2 of its 12 refs passed for absent. | It writes them, within its rate. |
| Only the credential's own set can be too full to vouch. | A renewed token was shown 27 of 40 refs. | Either set can. |
| Once every shard answers, a lone replica is right. | For 2 s after a cut, a fetch lacked a name that the other two had. | A fetch waits 4 s for a quorum. [Some still lack it](bugs/name-is-missed-as-a-cut-ends.md). |
| A notice is enough for a spent quota. | No pack was sent, and a prune then dropped 1,099 tracking refs. | The fetch by name fails. |

## What is left

That was at the time. [Rows](rows.md) and [names](names.md) have since replaced the hints and the index.

- [A push across a partition](bugs/push-across-a-cut-still-misses-its-branch.md), and [a token that crowds a name](bugs/token-crowds-a-name.md).
- Names are in no backup.
- A ref has no hint if every replica of it was lost, or its owner has not pushed for 90 days, until that owner's next push with every shard up.
- A cluster that has ever been recovered makes do with the index's remaining replicas after 4 s, as every cluster did before.
- Two notices come only with a pack, from the node that listed: of a glob that is too wide to remember, and of a name that other credentials have crowded.
- A restore declares only a fleet that is past the bound. A smaller one is exact until it gets there, and is then told the remedy.

## Counts

Pushes alone on 12 nodes with 4 shards, at 100 a second from 50 users, with one generator. Each figure is from one run on a crowded machine, so only the counts mean much.

    SERVER='dev --nodes 12 --grace 30s' BRANCHES=5000 RATE=100 SECONDS_EACH=10 scripts/bench calls \
        --users 50 --skew 1 --fetches 0 --queue 0 --trunk 60 --force 0 --finish 0.5 --keep 1 --warmup 18s      # and --keep 0

| For each push | One live branch a user: 48e27d9f | now | About 20: 48e27d9f | now |
|---|---|---|---|---|
| **All calls** | **15.2** | **26.6** | **20.8** | **26.3** |
| Owner tables | 0 | 4.0 | 0 | 4.0 |
| Reads of refs | 3.2 | 5.5 | 6.2 | 5.2 |
| Terms, which confirm both | 2.8 | 7.9 | 5.2 | 7.7 |
| The index | 5.7 | 5.6 | 5.8 | 5.9 |
| Packets | 58 | 83 | 70 | 81 |

With one live branch, the extra reads are probably those of the 16 latest hints, whose refs are deleted. Those hints now stay, since one may be an upstream.

One command by a new user, through a gateway with no other client (`TestTheCostOfAPushAndItsFetchesDoesNotRise`):

| Calls | That test's bound before | Now |
|---|---|---|
| A push | 9 | 15 |
| A first push | 11 | 18 |
| A fetch by name | 8 | 11 |

The migration's step took at most 4 s for 201,000 refs of 3,000 users, on six nodes.
