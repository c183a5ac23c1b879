# Messages that can gain a field

**Problem.** Hot messages between nodes were positional, and their decoders refused trailing bytes. Errors were matched by
their English text. So adding a field, or rewording an error, broke a rolling upgrade. A model found this by reading; no
test had ever run two versions together.

## Which codec

The format was to be protocol buffers, unless a measurement forbade it. Commit 4aa2be3 has the benchmark, in
`internal/cluster/message/rivals`. It starts from the server's own types, encodes, decodes, and ends with those types again. It uses
one stand-in message, filled to the size of each hot one, and not the real schemas.

| µs, and allocations | Positional | protobuf-go | vtprotobuf 0.6.0, aliasing | A schema function on protowire |
|---|---|---|---|---|
| `refs.read`, 2 keys | 0.49, 4 | 1.68, 19 | 0.78, 12 | 0.99, 4 |
| `refs.read`, 256 keys | 33, 258 | 113, 1,550 | 64, 1,036 | 64, 258 |
| `refs.swap` | 0.34, 3 | 1.17, 12 | 0.48, 7 | 0.66, 3 |
| `hints.put`, 3 entries | 0.49, 5 | 2.04, 26 | 0.97, 17 | 0.98, 5 |
| `packs.put`, 20 KiB | 2.6, 1 | 5.8, 4 | 2.7, 1 | 2.8, 1 |
| `push.build`, 20 KiB | 2.8, 3 | 6.5, 13 | 3.0, 7 | 3.2, 3 |
| Copies of the pack | 1 | 2 | 1 | 1 |

Medians of five runs, with `-cpu 1`, on a shared 32-core machine at a load of about 70. The last column is today's
`internal/cluster/message`. Its first version took 79 µs for 256 keys, and two more allocations in every row.

Nothing here forbids protobuf. protobuf-go copies every pack once more as it decodes. vtprotobuf does not, and is the fastest
of the three, but it allocates two to four times as often for a list. It also needs a second set of types, with conversions to
write both ways, and it generated 1,095 lines for two messages.

**Chosen:** one Go function for each message, which lists its fields and serves both to encode and to decode. There is nothing
to generate. The price is some 300 lines of our own, and no `.proto` file for a tool to check: only review stops someone
from reusing a number. A test compares our bytes with those of generated code. The format is the standard one, so generated
code could replace ours without a change on the wire.

## What it costs a push

Six nodes on one machine took 300 pushes a second into 400 listed branches, with 12 s of each node's CPU profile. The first
row counts all samples in encoding and decoding, stored formats included.

| Three alternating runs | Before | After |
|---|---|---|
| Share of the servers' CPU | 1.4%, 2.1%, 1.5% | 2.7%, 2.2%, 2.8% |
| Server CPU for a push, ms | 7.9, 7.1, 8.4 | 7.0, 7.7, 8.2 |

So the cost is about 0.9% of a push, and the totals, at a load of about 60, are too noisy to show it. The microbenchmark
suggests several times less. Before codecs were reused, three such pairs gave 1.1%, which is within the noise; a third of that was the growth of
stacks, which the deeper calls set off.

## What stays as it was

- **Rare calls stay JSON.** They cost little, and an object can gain a field. But some were a bare number, string, list or
  map, which cannot. `rpc` now wraps those in an object.
- **Stored formats** travel as bytes within a message: records, lines, sets of hints, a shard's table, sealed blocks. A change
  to one of them is a change of format, and this work does nothing for it.

## Errors

An error travels as its text and a list of codes, such as `refs.not_now`. Codes are strings, like methods, so that each package
can declare its own. A node ignores a code that it does not know. That is safe only if an error with no known code promises
nothing (I3).

The merge queue broke that rule twice. It took any handler's error to mean "not landed", and any ending that it had not heard
of for a refusal. Now only a result can say that a change did not land, and anything else is "unknown".

## Two versions in one cluster

`devcluster.NewerBinary` builds the same sources with an overlay. Every message that it sends has unknown fields, at every
depth, and every error has an unknown code. It calls a method that only it serves. One in ten of its swaps, builds, fetches at
a home and landings does its work, and then fails with the unknown code alone. `TestARollingUpgradeAndItsRollbackFailNoPush`
takes four nodes to that build and back, one at a time, under checked pushes, landings and fetches.

The test shows that additions are tolerated. It cannot show that a real release follows the rules: that needs the previous
release's binary, once there is one.
