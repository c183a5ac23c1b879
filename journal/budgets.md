# One budget for each request

## Problem

One narrow token could stop the cluster with 3 KB. A merge of trees that doubled at each of 40 levels took the nodes to 10 GB.
A commit that named one parent 1,000 times took 9.8 GB, and 300 commits that each added 2,000 levels overflowed a stack. Every
parser had its own bound, and each attack went between two of them. So we stopped listing shapes.

## What a budget must do

A cap alone does not protect a bystander. It must be high enough for a first clone of a huge tree, which is a minute of CPU, and an
attacker can have hundreds of requests just below it. So the budget also schedules. These options were reasoned through, and only the last built.

| Option | |
|---|---|
| A deadline for each request | It measures the machine's load and the client's link, and not the request. |
| A rate of work for each credential | It slows an import on an idle node, and our units are only roughly CPU time. |
| A slot that long work holds to its end | A client that stops reading holds it for minutes. Nine such readers were one of the attacks. |
| **Slices of 4 MiB, each a lease of 30 ms** | Short requests never queue, and a stalled one gives its core back by itself. |

The budget travels in the context. It is no mode: like a deadline, it changes only whether work goes on. The other way was a
parameter on nearly every function that reads an object.

Memory cannot be sliced, since a request that waits keeps what it has. One pool would deadlock, or need a timeout, when two requests that
each hold half want more. Rooms are entered in a fixed order, so they cannot. [What requests keep while they wait](kept-memory.md) was
the part that we first missed, and a fresh attack found.

## Shares of the slots

Taking turns at a full lane is fair, but each turn comes only when one of the hog's requests ends. A fixed cap for each credential would
leave a node half idle when 45,000 users share one token, as the benchmark's do. A reserve that is always open lets every newcomer overtake
the queue in an ordinary overload. So the reserve opens only while someone holds over half of the lane.

## Paths that cannot be checked out

A commit's checkout can be huge or deep though each new object is small, because it can name a stored tree at a new place.

| Option | |
|---|---|
| Store each tree's depth and count of paths in the index | No walks. But it adds to every index row and to every push's work, and a maximum cannot be lowered without a walk. Not built. |
| Walk the whole new tree | Seconds for each push to a monorepo. Not built. |
| **Walk only a stored tree that appears at a new place** | The usual push walks nothing. Moving a folder reads its trees once. |

The price is that the count of paths is bounded for each push, and not for each commit. We first meant to allow 100,000 repeated paths,
and raised that to a million on thinking of generated trees, in which a thousand folders can be the same.

## Quotas

A quota was to cost a push no call, which [proved wrong for a day's limits](bugs/each-node-grants-a-whole-quota.md). Dividing it among the nodes fails behind a balancer that is sticky, and applying it whole on each makes it
a thousand times too large. So each gateway decides alone and reports once a second. Our first bucket held one second of pushes. A report
adds a second's worth at once, so in a simulation a lone gateway admitted 950 of the 1,000 that it should have. It now holds two seconds.

Quotas go by the pattern of a credential's name, and not in its record. One rule covers 40,000 tokens, and changing it cannot race with a revocation.

## A fetch's memory and limits, as built

Only a few large plans are made at a time on a node. A fetch gives up its place among those before it waits for its
client, and moves a large plan or a large rebuilt object to a temporary file. So a slow client costs little memory and
delays no one. It also gives up that place before it waits for a memory permit, since others take the two in the
opposite order. The ids that a copy remembers go to temporary files, as a few sorted runs, whenever they fill their room. So
no number of branches or objects is too many for a mirror. Every walk keeps its own stack instead of recursing, and draws on the request's
[budget](../docs/design/admission.md#budgets).

| Quantity | Value |
|---|---|
| Start of an answer that is buffered | 64 KiB |
| A push is bundled | for 30 s, if it is under 124 KiB |
| Listed records and bundles are kept | 4 s at most, and never over a quarter of the grace period |
| A listing's wait to share a call | 20 ms for a read and 60 ms for a write; less with under 24 nodes |
| Old objects picked before the client's own commit is compared | 256 KiB |
| Entries past which a partial clone's pack is not thin | a million |
| Objects after which a walk forgets ids | 262,144 |
| A walk gives way to whole lines past | 3 million exceptions, or 524,288 branches and spans |
| A snapshot is kept | from 4 MiB of trunk; renewed every 5 to 60 s, in 6 layers at most |
| It leaves out | a blob of over 16 MiB, or one that is stored whole in over 1 MiB |
| Lines opened for trees and blobs, from each place | 32,768 with a filter, and 128 without |
| Large plans made at a time | 3, and 2 for one credential |
| Moved to a temporary file | a plan of over 4,096 pieces; a rebuilt object of over 1 MiB; remembered ids, 4 million at a time |
