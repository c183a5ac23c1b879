# What a pack and its hints cost

**Problem.** In the first profile of a whole cluster, calls, Pebble and hints were about 30% of a push's CPU.
`BenchmarkPushes` isolates them: on three nodes in one process, each "push" reads a view and one block, then writes
two hints beside a pack (log-normal, median 20 KiB), with real TLS and fsync.

| | CPU µs, 3,000/s | p50 ms | p99 ms | CPU µs, 64 clients |
|---|---|---|---|---|
| a goroutine and timer for each call (9575e50) | 1744 (1693-2043) | 2.5 | 22 (20-40) | 1218 (1214-1324) |
| errands, pooled buffers (c910018); the rows below add to this | 1504 (1433-1540) | 2.2 | 16 (13-21) | 973 (965-1009) |
| **500 µs between fsyncs** | 1446 (1396-1473) | 2.6 | 13 (12-16) | 1029 (974-1045) |
| 1 ms between fsyncs | 1404 (1347-1406) | 3.2 | 16 (14-25) | 960 (897-982) |
| many packs to a call and a batch, one call in flight | 1581 (1489-1641) | 3.0 | 21 (18-24) | 1085 (1044-1139) |
| the same, two in flight | 1650 (1594-1725) | 2.6 | 19 (19-20) | 1091 (992-1111) |
| yield before each socket write | 1518 (1479-1545) | 2.3 | 13 (12-17) | 1006 (1005-1043) |
| packs in the tree, not in blob files | 1724 (1712-1788) | 4.1 | 22 (20-29) | 1219 (1125-1260) |
| 8 MiB memtables, not 32 | 1787 (1698-1852) | 2.3 | 19 (15-21) | 1319 (1199-1327) |

Medians and ranges of three 4-second runs on an idle 32-core EPYC virtual machine. The variants are switches in
commit c910018. The runs are too short to reach a steady state of compaction.

    go test -run xx -bench Pushes -benchtime 12000x -cpu 8 ./internal/store/index

**Batching lost.** Frames already share system calls on a connection, and commits already share fsyncs in Pebble,
so a batch saves little, and it makes a pack wait for the call before it. Our batch also copied each pack once more
per node; a tighter one might draw level. **The pause between fsyncs** is a small gain at a moderate rate, at the edge
of the noise, for 0.4 ms. Twice the pause saved a little more and cost a whole millisecond.

On a whole cluster at saturation (three nodes and the generator on one 8-core machine, two runs each, commit 1e1685b),
64 MiB memtables gave 3.04 and 3.17 ms a push against 3.18 and 3.14, and compacting at 12 sublevels rather than 4
gave 3.21 and 3.25. Neither was kept.

## Writing past the page cache

In that cluster's profile, writing blob files took 12-15% of all CPU, while writing the same bytes to the log took
under 3%. The log is recycled; a blob file needs fresh pages. We guessed that small writes were to blame, wrongly:

| commit 1438dad | ms a push, saturated | pushes/s | ms a push, 1,000/s | p99 ms, 1,000/s |
|---|---|---|---|---|
| as before | 3.45, 3.21 | 1769, 1894 | 4.52, 5.10 | 23, 45 |
| 16 MiB files, not 2 | 3.08, 3.16 | 2008, 1926 | | |
| and 1 MiB writes | 3.20, 3.18 | 1894, 1926 | 4.66, 4.74 | 26, 32 |
| **and `O_DIRECT`** | 2.95, 2.64 | 2034, 2270 | 4.44, 4.44 | 21, 21 |

Two runs each, alternating, on otherwise idle 8-core virtual machines with `GOMAXPROCS=4`:

    coppice bench --cluster ... --users 10000 --fetches 0 --trunk 400 --warmup 12s --duration 18s --clients 128

Blob writes fell to 1% of CPU, and reads rose from 6% to 12%, since a pack that has left the memtable and the caches
now comes from the disk. Fresh pages are dear in a virtual machine, so bare metal may gain less. The microbenchmark
on a very busy machine showed the opposite for p99 (125 ms against 51, one run): a disk that is saturated by others
now delays reads too.

A log of our own for small packs would write each byte once rather than twice, but recovery and reclaiming would be
ours. We put that off, and [built it later](segments.md); blob files are gone.

## When a pack is gone

At first a pack was gone only if every one of its nodes said so. With one node down, a fetch that had outlasted the
grace period then failed instead of planning again, as the fault checker showed. A majority's word is now enough,
once no other copy has answered.

## What the tests found in Pebble 2.1.7

| Finding | What we do |
|---|---|
| `Get` of a corrupt blob returns an empty value and no error. Our scrub passed such a copy. | Check the length, and the error from `Close`. |
| Opening a blob file with a corrupt footer panics (found by reading its source), and so does rewriting one with a corrupt block (found by the fault checker, after we thought that we were done). | Check the footer in the file system that we give it, and the whole file before a rewrite. Turning the corruption into an ordinary read error was not enough: any error in the middle of a rewrite panics. |
| A corrupt table fails every compaction that meets it. | Excise its range, and let repair refill it. |
| A merge operator that deletes a key panics a compaction. It crashed every node at once, after two minutes of churn. | A sweep deletes spent hints. |
| Blob files are considered for rewriting only after a flush or compaction. A quiet node never gave back the space of deleted packs. | No minimum age, and a compaction of the epochs concerned once an eighth is garbage. |

Checking first still left a read error in the middle of a rewrite able to crash the node. That went with the blob files, when
small packs moved to [segments](segments.md). There such an error marks one copy for repair, and the rest are moved.

A bit flipped in our own `FORMAT` file looked like a newer version and kept the node down; the line now has a checksum.

## Wrong guesses about hints

A write used to try a stand-in after 150 ms, and a read made do with the first answer after 100 ms. On a busy machine
a read could then miss a hint whose write had been acknowledged, with no node down. Both now give up early only on a
node that has stopped answering pings, and wait two seconds for one that is merely slow.

After each round of catching up, a node rested ten times as long as the round took, up to a minute. But a round is
mostly waiting: on a busy machine one took 13 s, and the node then ignored for a minute that it had missed hints.
Eight copies of `TestStandInsServeDeadOwnersAndHandBack` (`-race`, sharing four cores) failed 7 times. The longest
rest now starts at half a second and doubles only while work keeps coming, and all eight passed, in 6 to 17 s.

## A repaired copy marked as damaged

A read that failed on a damaged copy marked it only afterwards, by which time repair could have replaced it. The
sound copy then counted as damaged until it was repaired again, and blob files were not rewritten meanwhile. Forty
copies of `TestSpaceComesBackFromABlobFileWithADamagedPackInIt` on four cores showed it in 8 runs of 120. The last
read, the mark and the replacement now share a lock.
