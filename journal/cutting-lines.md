# Dropped history is cut from the end of a line, and never from its middle

## Problem

A force-push starts a line that borrows the old one, and a line was reclaimed only when no one borrowed any of it. So a
secret that was forced off trunk stayed stored, and fetchable by id, for ever. If trunk was forced to a side branch that it
had merged, the base held the dropped commits too, and every clone was sent them. A deleted stack went one line at a time,
since each hold kept its bases. `maintain/cut_test.go` showed all three before the change.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not, or what it costs |
|---|---|
| Take dead positions out of the middle of a line | A line holds each object once, so later positions, and other lines, may use a dead position's objects and rest deltas on them. Finding those means walking and rewriting everything after the first hole, in every borrower. |
| Check reachability when serving | Puts a walk on the path of a clone, and frees nothing. |
| Never borrow surplus | The simplest invariant. But every tag or branch on a merged side branch would copy that branch, though nothing had been dropped. |
| **Allow surplus while another ref reaches it, and rebuild the borrower when none does** | One more number in each base, and a second scan in the rounds that find such a borrower. |

A rebuild is a push to the tip that the ref already has, so it took no new way of writing packs. Trunk never takes surplus:
it is too large to rebuild, and its clones are then exact at once.

A rebuild loses to any push that moves the ref first, so a branch that was never idle kept its surplus for ever
(`TestAStrandedBranchThatIsNeverIdleLetsTheRestGo`). To hold the pushes back would need a lock that outlives a crash. Instead
a worker that has lost marks the record, and a push that meets the mark does the rebuild before its own work. Whoever wins the
swap has done it. The price is one slow push, which copies what the branch has gained since it took the surplus. At first the copy
was part of that push, and so of its budget, which a large branch would have spent.

## Hiding comes before the fence

Deletion needs a mark, a raised floor and another scan. Being served must stop sooner than that, so the mark itself hides.
Before, a writer that met a mark took it off. That would now give the objects out again to anyone who knew an id, so a
writer leaves the hidden part alone, and only a scan that finds a slow borrower eases the mark.

A record that already had a base used to skip the fence for it. With cuts that is unsafe if the base grows, which
`test/model/cut.pml` shows when that check is taken away.

Rounds went from two to four a grace period, and the wait before the floors rise from a trail to a tick. The worst case is a
round to rebuild, a grace period for the hold that the rebuild leaves, and a round to hide.

| In memory, with a grace of 12 s | Before | After |
|---|---|---|
| Grace periods until the packs of a deleted stack of 28 shared lines are gone | 60.5 | 1.26 |

At first the packs beyond a cut waited in a hold for one more grace period, and a line went on being compressed after it
lost its ref. On three nodes with a grace of 4 s, a dropped file of 50 MB then took 191 MB of each disk before it went, after
12 to 14 s. Those packs are now deleted with the cut, and such a line is not compressed for two grace periods.
The same file then never took more than its size, and went after about 7 s.

## The object cache

A thin delta took its base from the node's cache of objects, which knows nothing of lines. Looking every base up would add a
search to the usual push. Noting the line and position beside the object is not enough, since a push caches its objects
before its swap, and another push may take that position. So an object stands in for a quarter of a grace period after a push
last stored it or found it on a line.

## Copying

150 refs at a commit of 4 MB, in one push, stored 600 MB before replication, because each copied the line. A push now has one
allowance of 1 MiB for all its refs, and shares the line beyond that. The first ref at each tip goes before the others.

## What the random test found

`maintain/random_test.go` passed 1,000 seeds with the usual limits and 1,000 with tiny ones, after one fix. A ref could not
use a file that only a ref deleted or forced earlier in the same push had held, although the client had rightly left it out.

## Left as it is

- Each force-push of trunk adds a base. From the eighth, a line under 64 MiB is copied instead. After 64 bases a line of
  any size is, so a force-push then copies all that trunk has gained since the last base.
- Many annotated tags of one blob each store it.

## Finer points, as built

If pushes keep a worker from finishing a rebuild, it marks the record, and the next push does the rebuild first. A line lists its bases' bases, so one scan is enough
for a stack of any depth.

A slow writer may borrow a position just as it is being hidden. The next scan sees that, and shows the position again.

A node's cache of objects could also give out dropped history, as the delta base of a pushed thin delta. So a cached
object serves that purpose only for a quarter of a grace period after a push last found it on a line.
