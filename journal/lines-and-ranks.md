# Lines may repeat their bases, and ranks keep bases acyclic

## Problem

The starting design says that a line *and its bases* hold each object once. A push could keep that only
by looking up every new object in trunk's index. Nearly all such lookups fail, and a failed one is the
dearest kind: a block in each of trunk's packs. At a billion objects the id tables are 12 GB, so most of
those blocks are not cached. Ten objects, about eight uncached packs and 3,000 pushes a second would be
240,000 block reads a second. (Arithmetic, not a measurement: that design was not built.)

It would not even be enough. A branch's base on trunk moves forward when the branch merges trunk, and
trunk may meanwhile have gained an object that the branch had first.

## Options

| Option | Lookups in trunk per new object | Cost |
|---|---|---|
| Keep the rule | one per pack | the reads above |
| Keep it, with Bloom filters | one filter block per pack | 1.25 GB of filters per gateway at 10 bits an object |
| **A line holds each object once; different lines may repeat** | none | a fetch drops repeats |

A fetch of two unrelated branches must drop repeats anyway, so the third costs no new mechanism.

Commits are the exception, as clients resend history and that must not be stored again. A stored commit
lies beyond what its parents cover, and has stored parents. So a push takes its commits parents first,
searches only the packs beyond their cover, and stops searching above the first new one: one failed
lookup per push, in the newest and smallest packs.

What the choice brought with it: a branch can hold A as a delta on B, while trunk holds B as a delta on A.
Looking for a base "in this line, then in its bases" then loops. A base is therefore looked for only among
the entries written *before* the delta (`history.Entry.FindBase`).

## Ranks

"A shared line never borrows from a topic branch" still lets trunk and a release branch borrow from each
other. A fetch would have to interleave their segments to put bases first. Instead a line gets a rank when
it becomes shared, and borrows only from lower ranks; otherwise it copies. Trunk has rank 1, so it copies
all that it merges. That is also what we want of it: a clone reads one line, and a merged branch can be
reclaimed.

## Copy or borrow

Copying from another line and taking from the pushed pack are one code path (`push.origin`), so a stacked
branch costs no special case. A line is shared on demand, once a push would copy over 1 MiB (at first 4: see `cutting-lines.md`) or 256
positions of it. Sharing every line that grows past a size would have spared that extra write, but retiring
a shared line takes a scan of all slots, and most large branches are never built on.

## Covers

The simple rule (a commit covers itself if a parent covers the position before it) fails at every merge of
a side branch, and then no later commit recovers. A depth-first walk gives a commit's new ancestors the
positions just before its own, so the test becomes "its parents cover all that came before the walk entered
it". That is exact for `git pull` merges, whose *second* parent is the old tip
(`TestAPullMergeCoversTheWholeLine`).

## The limits, as built

| Quantity | Value |
|---|---|
| Most that a push copies from private lines, for all its refs together | 1 MiB |
| Most positions copied from one private line | 256 |
| Bases of a private line; of a shared line, before a push prefers to copy | 24; 7 |
| Packs of a line | 64 at most |
| Updates that a record remembers, to resolve lost replies | 8 |
| Entries in a log tail | 16, of about 25 bytes each |
| Entries that an archive carries in its record | 2 KiB |
