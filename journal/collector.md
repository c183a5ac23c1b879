# The collector's room

**Problem.** On 24 machines the collector was 7% of all CPU, and 22% of one leader's. It allowed a heap of 1.6 GiB, or 1.5 times
what was live, on a machine of any size. Each collection also takes one core of four for as long as it marks, and a push passes
through about six nodes, so frequent collections show in the p99.

Marking costs what holds pointers. In a node with 375,000 refs, etcd's index was 60% of all live objects, and a mark took 130 to 200 ms
on four cores. After 20 s of load the caches were about a tenth of the objects, so we did not try to make them free of pointers.

| Option | Why not |
|---|---|
| `GOGC=400`, which took nine machines' p99 from 105 to 67 ms | A node with a gigabyte of large pushes in hand would grow to five. |
| A fixed share of the machine's memory | Hundreds of idle nodes on one machine would each fill theirs. |
| A memory limit, with `GOGC=off` | The same, and near its limit the runtime keeps returning pages that it then needs again. |
| **A multiple of the scanned bytes** | Chosen. |

None but the first and the last was built. After each collection, [`node/heap.go`](../internal/node/heap.go) reads how many bytes were scanned, and sets
the room to 20 times that. Large pushes and cached blocks add nothing to it. Once the heap would pass 1,280 MiB beyond the caches, the
multiple falls to 4. The room is at least 64 MiB, which replaces a ballast, and at most 1.5 GiB or a quarter of the machine's memory.

**A wrong first try** (`9dcfd5c`) used a multiple of 10, and counted the caches against the 1,280 MiB. The node with 375,000 refs still
collected every 3 s at 400 pushes and 2,000 fetches a second, and full caches of 1 GiB would have left it half of that room.

**Under attack,** in one run each, the largest node had 791 MiB (`endless-wants`), 933 (`made-up-ids`), 978 (`stored-landings`), 1,487 (`endless-packs`) and
1,767 (`mass-pushes`), against a bound of 2,048. The other attacks were not run again.
The rise in `mass-pushes` is room, and not work in hand. In one run each it had 1,653 MiB as built, 1,693 with a multiple of 10, and 765 with the
room held to 256 MiB. We kept the room, since the node stays within the bound and a smaller room means more collections.

**What was left,** until [the index was replaced](key-index.md). On 24 machines with 3 million branches, a node allocated 150 MB a second, and marked for 500 to 700 ms every 8 s. That is a likely
cause of its p99. etcd's index was 68% of its live objects. Frames of calls were 14% of what it allocated, etcd's traces 6%, and the copy that Raft's `Status` makes for each batch of reads 4%.

## Growing slowly

When the load on 24 machines doubled, the scanned bytes rose, and the room twenty times as much. A node touched 0.3 to 1 GiB for the first time within 15 s. The kernel's clearing of new pages,
for the heap and the page cache, was a tenth of its CPU, and the collector under 1%. Wanted room now grows by half of the scanned bytes at each collection, which costs about what that collection did.
On six local nodes at 300 pushes a second, the largest had 360 MiB after 18 s, against 589. It was not timed alone.

## Large caches

With [the new index](key-index.md), marking was 3.4% of the CPU on 24 machines, in the fifth minute. With 1 GiB of caches the limit on the heap left 1 GiB of room, on machines of 16.
The usual heap is now at least three times the caches, which allows 1.5 GiB of room there, and changes nothing at the default size. By arithmetic that saves 1% of the CPU. It was not timed.
The cache of objects is probably most of what is left to mark, at two heap objects an entry.
