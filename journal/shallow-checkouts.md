# A shallow clone is a walk, and a cache of whole entries

## Problem

Deltas point backward, so nearly every file of trunk's tip is stored as a delta that a `--depth=1` client cannot use.
Agents and CI start that way, and trunk moves between any two of them, so a cached response would never be used twice.

## Options

All figures are from Git's own history (82,000 commits), on three nodes of one busy machine, with
`coppice bench fetches git.git --only=--depth`: clones of eleven successive commits of trunk. Stock Git takes 2.4 s of CPU
for each.

| | CPU for each clone after the first | First clone's wait |
|---|---|---|
| Encode for every clone (`--checkout-disk 1`) | 5,423 ms | |
| Cache each encoded entry, on one goroutine (before 07bec77) | 59 ms | 2,665 ms |
| The same, with goroutines that encode ahead | 62 ms | 433 ms |

The plan was a snapshot for each tree, kept in the pack store. It was never built. Entries keyed by object id share all
that two checkouts have in common without knowing that they are checkouts, and serve a partial clone's lazy fetches too.
They need no record, so nothing has to reclaim them. They are in a scratch file and not in memory because a checkout
of a large repository is larger than a gateway's memory. The price is that each gateway pays for its own first clone.

## What we got wrong

**One boundary commit is the easy case.** `--depth=50` of a history with many merges has hundreds. Each is compared
with the one before, but entries went out in stored order, and a file was sent whole if the version to compare with was
stored later. Bytes sent, before and after b85a14c, which takes the boundary in order and places a base first:

| | Before | After | Stock Git |
|---|---|---|---|
| `--depth=10` | 16.1 MB | 14.8 MB | 13.8 MB |
| `--depth=50` | 121.6 MB | 49.5 MB | 40.1 MB |
| `--shallow-since=2025-01-01` | 57.9 MB | 34.6 MB | 28.7 MB |

With nothing cached these cost about twice stock Git's CPU (19 s against 11 s for the second), as each encoded entry
follows a chain of its own. Chains have since become cheaper ([large-histories.md](large-histories.md)), and the
second is now 14.5 s against 11.8.

**Copying Git exactly copied a bug.** A boundary drawn by date can lie behind itself. Git 2.39 names those commits and
does not send them, and a later `--unshallow` dies with "error in object: unshallow". Ours did the same until it sent them.

**`--deepen` is not relative to what is wanted.** We first deepened only the boundary that the wants reach. But Git
leaves unchanged refs out of its wants, and the test that gives a twin client the same commands against Git's own
server showed the difference at once.

## What a shallow client's haves prove

Nothing below its boundary, so its later fetches are walks too: a new commit may bring back a file from before the
boundary, or be stored as a delta against one. The walk costs what changed. If an old branch is merged and the walk
passes 16,384 commits, whole lines are sent instead, which is a superset and needs no memory.
That limit proved [too low, and most of the walk needless](partial-and-shallow-pulls.md).
