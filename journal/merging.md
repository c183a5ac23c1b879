# Which packs to merge

## Problem

Every push adds a pack, and every pack on a line costs later lookups a read. A line must stay under 64 packs at a
million pushes, without rewriting its bytes often, and pushes vary in size by orders of magnitude. Most branches get
five or ten pushes and are deleted, so merging them is waste.

## The rule

Counting packs by level assumes pushes of one size. Instead: merge the run that is the most times larger than its own
largest pack, if that is at least `growth`. Every rewrite then multiplies the size of the pack that a byte is in, which
bounds the rewrites whatever the sizes. It does not bound the count (shrinking sizes never make such a run), so the
growth demanded falls as the count rises.

`go test ./internal/repo/line -run xx -bench Merging -benchtime 1x`, a simulation, with sizes spread around 20 KiB:

| `growth` | Most packs: 1,000 / 30,000 / 1,000,000 pushes | Writes per byte |
|---|---|---|
| 3 | 16 / 23 / 30 | 4.1 / 6.7 / 9.3 |
| 4 | 19 / 29 / 37 | 4.1 / 5.7 / 8.0 |
| **6** | 20 / 35 / 42 | 3.3 / 5.0 / 6.8 |
| 10 | 21 / 43 / 47 | 3.4 / 4.4 / 6.2 |

Past six there is little left to save, and a branch of five pushes is never touched. Sizes chosen to defeat the rule
reached 53 packs and 10.2 writes.

## Head and tail

A merge of gigabytes takes minutes, and fails at its swap if a small merge has meanwhile taken one of its packs. Locks
would need an owner. Instead the line is cut at its last pack of 4 MiB, and the two parts are merged apart: workers and
pushes that have never heard of each other still choose runs that do not overlap.

## What we got wrong

When workers are down, a push merges. The first version (`d9cf75f`) took the cheapest 16 neighbours, to keep the push
short. With no workers for 30,000 pushes that wrote each byte **64 to 180 times**: the line fills with packs of middling
size, and the cheapest run keeps swallowing the newest of them. Taking the run that grows most writes each 3.1 to 4.5 times.

A rewrite names the packs that it replaces, and not their positions. Positions would let a large merge survive small
ones inside it. But a rewrite whose reply was lost could then be applied twice, the second time after its pack had been
merged away and deleted.

## Finer points, as built

Compaction yields for a moment while requests are waiting for the cores, unless its queue
is falling behind.
