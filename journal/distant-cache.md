# A cache for distant clients

## The problem

A gateway 200 ms from the other nodes was the only way to bring bytes near an office. At 48e27d9f it took 84 round trips for a cold clone of 60 MB,
and it needed the cluster's secret. It also took over the merge queues of 2 branches in 12, whose landings went from 70 ms to 1,100 ms.

`coppice cache` is an HTTP proxy with no credential. Its *home*, the cluster, plans each fetch as ever, and answers with a *recipe*, which names ranges of stored packs.

## Options

Only the chosen ones were built. The others lost by reasoning.

| Question | Option | Verdict |
|---|---|---|
| What is cached? | Whole answers, by their request | Any push makes the next clone a miss. |
| | Chunks of the answer, by their hashes, as a WAN optimiser does | It needs no links, and covers entries that are encoded anew. But home would read and hash every clone, and plan again for each miss. |
| | Blocks of stored packs | A block at the edge of a range has other history, perhaps dropped, which any reader could then ask for. |
| | **Exact ranges, cut at each 256 KiB of an extent** | A link opens just what its caller would have been sent. The middles are shared, and outlive a compaction. |
| What ends a long answer? | The cache renews a ticket | Home would need a second, stateless form of the read lease. |
| | **Home keeps the request open, and sends a ticket each second** | The lease, revocation and a cut-off gateway work as they do directly. The cache must read ahead without limit, hence its spool, and loses a connection each time, hence its own pool. |
| Who is told the capabilities at once? | Anyone | It would show which repositories exist. |
| | A token that home has told | 0.5 did so, and [was wrong about formats and overloads](bugs/cache-keeps-copies-of-what-home-decides.md). |
| | **No one** | So each fetch takes one more trip than the figures below, which are of 0.5. |

## Figures

`scripts/bench far` gives long trips as the rise in the time of stock Git at 200 ms. `TestEachCommandTakesFewLongTrips` counts them exactly, on a simulated clock:
two for a listing or a push, three for its fetch or a warm clone, and four for a cold clone.

These are single runs of Git 2.39, on a machine of 32 cores with a load of 100 to 200. A clone's own work varies by more than a trip there, so its trips are rough.
The bytes are counts. With `LINK=packets`, TCP's handshake and slow start count too.

| Directly; through the cache | Trips | Trips with `LINK=packets` | Bytes over the link |
|---|---|---|---|
| A fetch with nothing new | 3.0; 1.0 | 4.1; 0.9 | 2,045; 1,801 |
| A push of 20 KB | 3.0; 2.0 | 4.9; 2.0 | 22,629; 22,487 |
| A fetch after it | 4.0; 2.1 | 6.1; **2.9** | 23,982; 23,866 |
| A cold clone of 60 MB | 3.9; 1.9 | 21.2; **9.5** | 60.20 MB; 60.23 MB |
| The same, warm | 4.3; 1.5 | 20.3; about 0 | 60.20 MB; 21,034 |
| A warm file of 20 MB in LFS | 2.0; 1.9 | 13.9; about 0 | 20.00 MB; 9,169 |

So slow start takes a fetch and a cold clone past their aims of two and five. A run at a load of 380 gave the same bytes, and trips from -2.3 to 12.1, which say nothing.
In it, 1,000 cold clones of 6 MB at once were all right, and moved 12.1 MB: one copy, and about 6 KB of requests and recipe for each. Fifty of 16 MB moved 16.4 MB.
A warm clone of depth 1 of this repository moved 6.5 KB of 5 MB.

`make faults ONLY=cached SEED=1` passed in its one run, just before ebd320b7: 31,285 operations, and no violation.

## Two settings that need no cache

`scripts/bench wall` on a quiet machine: Git 2.56, HTTPS, 20 KB, a link that delays packets by 50 ms. Each is the median of nine, in ms.

| | A push | A fetch of it | A fetch with nothing new |
|---|---|---|---|
| Neither | 345 | 509 | 296 |
| `http.proactiveAuth basic` | 310 | 453 | 243 |
| `initcwnd 64` at the server | 348 | 400 | 286 |
| Both | 288 | 342 | 231 |

On a busy machine, with three runs each, the fetch of a push took 420, 370, 358 and 303. We do not know why it was quicker there.

## Wrong guesses and failed runs

- **That only copied runs need naming.** A warm clone of depth 1 moved all of its 60 MB, since the snapshot leaves out large files, which are then sent as encoded entries.
  We first blamed a snapshot that had been made between two runs. Naming those files brought it to 22 KB.
- **That a damaged file is one miss.** Each was found only when it was due, so a rotten disk took 22 trips for 5 MB. One bad file now has its whole batch checked.
- **That a 401 can be passed on.** After capabilities from the cache, Git took it for a request to ask for a user name. A model testing from outside found that.
  It also found that a full disk let each recipe take 1 GiB of memory, so the cache now says how much room it has. And it confirmed that
  an empty repository's capabilities went stale when its first push chose SHA-256.
- **That a cache's reader stops as a direct one does,** when dropped packs are deleted. It reads nothing at home, so home now probes them for it.

## What is left

- Entries that are encoded anew cross the link each time. So do packs with offsets, for gitoxide and a partial clone's pulls, and any pack under 120 KiB.
- A shallow clone is cold again when trunk's snapshot is first made, and so is any pack that compaction copies.
- A cache that is killed keeps its files, but its clients must start again.
