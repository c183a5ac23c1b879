# What a request allocates

**The problem.** A unit is a push and its five fetches, or about 23 requests. At the whole target on 24 machines it made 7,657 allocations, and the floor makes 1,200.
The gateway, admission, timeouts, Git's formats and the building of a push were 16% of the CPU. Inflating and hashing were 4 of those, and no other function had 0.5%.

Counts are for one unit of the basic load at the whole target, from the heap profiles of one run before and one after. Each allocation is charged to the innermost function of ours.
In all, those packages went from 1,406 allocations to 949, and from 193 KB to 155. **The aim was half.** Their CPU went from 1.92 ms to 1.82, which is 1% of a unit, and within what two runs differ by.

| Change | By itself |
|---|---|
| One [watcher](../internal/server/gateway/watch.go) for all requests, and one context for their values. Deadlines are reached without closures, and headers are kept in the call. | The gateway: 500 allocations to 222, and 0.55 ms to 0.47. A late request no longer has a goroutine. |
| [`timeouts.Watch`](../internal/support/timeouts/watch.go) shares a type with stretched timeouts, so one follows the other directly. A free permit is taken without a context. | 380 to 280 |
| A queue leaves its memory to the next key, and a place in a window is one struct. | 184 to 127 |
| A command's usual words are not copied, and a long listing is gathered in a pooled buffer. | 186 to 107. On an ordinary day, 39 KB fewer. |
| A leader answers a forwarded fetch from pooled memory. | It came after those runs, and was not measured. Its two copies were 70 KB of a unit on an ordinary day. |
| [A diff](../internal/git/packfile/diff.go) filters its probes, and reuses its index. Its output was the same for 20,000 pairs. | Two unlike files of 76 KB take 0.29 ms and one allocation, where they took 0.67 ms and 240 KB. Upkeep's diffs were 2 to 3% of the CPU on six nodes, and 0.3% on 24 machines with the default grace. |
| A search of [a set of rows](../internal/support/rowset/rowset.go) first reads a byte of each cache line of its page. | With 3 million rows, 1.06 and 1.24 µs in place of 1.10 and 1.48, which is nearly noise. An insertion takes 1.3 and 1.8, in place of 2.35. |

## What was left out

- **A context of our own,** with a list of its children, might save 200 more allocations. But the library starts a goroutine for each child
  that it makes under a value of such a context, and every later `WithValue` would risk that.
- **A pool of calls.** Goroutines outlive their requests, and hold them.
- **One string for all the prefixes of a listing.** Caches keep some of those names, and would keep the rest with them.
- **Pages of 1 KiB** in the set of rows gained a tenth more, and allocated a third more for each insertion.

## What stands in the way

What is left of a request is flat, and is mostly misses of the core's caches: the first touch of a map or a struct. Of the bytes, the gateway and the push have about a tenth.
The rest are the pack, which is copied once at each hop, and four times more as a bundle. A call may keep its request after it returns, so the gateway's copy cannot be pooled.
