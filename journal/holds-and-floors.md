# Holds in place of tombstones, and three floors in place of one

## Problem

The starting design keeps superseded packs in the ref's record, gives a shared line a second record, leaves a
tombstone after a delete, and has one floor per slot. Working through the failure cases before writing any of it
showed three troubles.

1. A branch that is force-pushed once a second would carry a grace period's worth of lines in its record (I7).
2. With a record per shared line, each push to trunk writes two keys, and "where is this line?" has a different
   answer before and after it is shared.
3. Creating `x` after deleting `x/y` must raise the floors to an epoch that is brand new. With one floor, that
   fences every pack being written anywhere in the cluster: any user could fail 3,000 pushes at will.

## Decision

A live line is always in its ref's record, shared or not. What the record stops naming moves to a **hold**: a key
of its own in the same slot, written by the same transaction. The common push stays one key. Holds are a separate
range, so workers find garbage without reading 3 million live records. A line is found by reading two keys at once.

There is no tombstone. An absent key can recur, so a late duplicate of a creation could revive a deleted ref whose
packs are being reclaimed. The creation also requires its new line's hold to be absent, and that hold stays until
the floor has passed the line's birth.

Each slot has **three floors**, one for each thing a writer can rely on: packs, borrowed lines and markers. Being
fenced on the last two costs a read and a second swap, and no pack is written again.

A pack that takes over half a second to write takes a hold of its own, which it renews. The alternative, writing it
again in a later epoch, never finishes if a write takes longer than the floor trails by.

A pack's name holds its slot and epoch, and not its line as first planned: a line id would not lead to its record
without the ref's name, and the survey for orphans reads a whole shard anyway.

## Settling a lost reply

A swap that timed out is sent again as it was, since it can apply only once. If that meets a conflict, the records
that come back list their last eight moves. Ours among them means applied; the move that we built on, without ours,
means lost. We first left a creation that was beaten unknown, since its key may become absent again and the first
send then apply. The fault checker met that in an ordinary resize, so the creation now bars itself by taking its line's hold.

## What we got wrong

Racers on one gateway take turns, so that only one stores a pack. The first version read the record and then took
the turn, and its own test caught a loser that read just before the winner's swap and took the turn just after it.
Taking the turn first would fix that, but under a storm a loser would nearly always be holding it. A push now reads
again only if some turn in its slot ended meanwhile.

## The kinds of pin, as built

| A pin keeps | Its kind in `refdb` | It is written when |
|---|---|---|
| A whole line | `FormerLine` | The ref is deleted, or leaves the line by a force-push. |
| Replaced packs | `ReplacedPacks` | Compaction puts one pack in place of several. |
| A pending pack | `WriteLease` | The pack is taking long to write, and must not be taken for an orphan. |
| No packs | `AbortedLine` | The creation of a ref has lost a race. The pin takes a key that the creation needs to be absent, so a delayed copy of that swap cannot apply later. |
| Entries of the ref log | `LogTail` | The entries leave the ref's record. |

A deleted ref leaves a pin and no tombstone. A delayed duplicate of the swap that created the ref cannot bring it back,
because that swap requires the line's pin to be absent. The pin stays until [the fence](../docs/design/maintenance.md#the-fence) would
refuse the duplicate anyway.
