# Every fault run, and the bugs that they found

These results were on [the fault checker's page](../docs/faults.md), which now gives only the latest. Past the first six sections the text is unaltered, so
"latest" and "open" are as of 3c79dbf, and the words are [the old ones](README.md#old-words).

## Results

### The runs from 7bda1541 on

**`disasters`** broke `saved` 43 times, each a ref whose log "could not be read". The fault `mend` had destroyed packs of the log, and a mend from a clone gives those up.
Since 2e550fa6 the API [answers 410 for such a log](bugs/ref-log-hides-the-part-that-was-given-up.md), as a reader must fail rather than get too few entries. The checker still
waited for the 200 that had been the bug, so the checker was wrong. After a 410 it now asks for the rest, and judges that as it did before. A 410 that follows no disaster now
breaks `logged`, where under load it had counted only as a failed read. The same record showed [a real bug](bugs/starting-node-says-the-log-was-lost.md), which no rule had caught.

**`outages`** at a5dba143 broke `recovery` once. Thirty seconds after two nodes had restarted, each still [waited for two pushes of 2 MiB](bugs/restart-waits-for-extents-in-turn.md).
The index was also still being rebuilt from one shard, which alone would have broken the rule. Many small pushes waited up to a minute meanwhile. We suspect that they waited for the indexer, or
behind pushes to their refs that did, but did not trace that.

**`outages`** at c0f4defb broke `ordinary` once: 46 s after the third outage, a listing was still refused as overloaded. Two runs of db9766f1 on shared cores, made to take stacks, failed too.
Both broke `recovery`. The stacks showed that the slow pushes waited for no indexer: they [searched every unlisted ref](bugs/outage-sends-pushes-through-every-ref.md).
That is fixed, but it was not the only cause: at fb85f4d8 the p99 wait of writes was still 61 s.

These had seed 1 and 8 cores each, on a disk that other work kept busy. From c53e93bd on, up to three ran side by side. None showed a lost push or a wrong tip.
[The manual](../docs/faults.md) has those that passed.

| Configuration | Commit | Violation |
|---|---|---|
| `nine` | 14526aba | `recovery` after `resize-crash`: [the index was still being rebuilt](bugs/each-late-gap-begins-the-rescan-again.md) |
| `disasters-six` | bf01897f | `mended`, and so `recovery`, `saved` and `backup`: a mend of severed lines never ended. Two causes were fixed in 2d2084ec and fb85f4d8 |
| `three`, `nine` | c53e93bd | `recovery` after `blackout`: the index was still being rebuilt. In `three` the last restore also ran out of time, which is untraced |
| `bucket` | c53e93bd | `recovery` after `majority`: the index was still being rebuilt |
| `five-replicas` | db42fdcb | `recovery` in `former-member`: after 90 s a removal still waited for the check of packs, at 512 slots of 1,024. Why that was slow is untraced |
| `outages` | fb85f4d8 | `recovery` after the second outage: one node was still copying packs, and the index was being rebuilt |

### The runs from f975a647 on

Seed 1, each on 8 cores of its own, but on a disk that other work kept busy. None showed a lost push or a wrong tip.

| Configuration | Commit | Pushes | Violations |
|---|---|---|---|
| `three` | f975a647 | 53,281 | `gentle` 1,766, `progress` 1. The host's fsyncs took 0.12 to 0.31 s, with cores half idle, so full cores were the wrong guess |
| `nine` | edc81c8f | 6,610 | `recovery` at the fourth fault, with the same slow fsyncs |
| `five-replicas` | edc81c8f | 129,412 | `gentle` 38; `recovery`, with a node still catching up on its packs; `backup` ran out of time |
| `trust-disks` | db3f490b | 119,603 | None |
| `bucket` | a8ddbf28 | 43,425 | `recovery`: a removal took 91 s of 90. `saved`: a mirror probably [outlasted its lease](bugs/short-grace-ends-a-mirror.md) |
| `three` | f49b31f3 | 60,734 | `recovery`: the index was being rebuilt. `backup`: a restore failed at its last three refs |
| `cramped` | 14e40fa3 | 12,926 | None |
| `bucket`, on shared cores | e9bb65cf | | `recovery`: the index was being rebuilt |
| `nine` | e9bb65cf | 94,019 | `recovery`: four shards were still being scanned 93 s after the blackout. `saved`, untraced. `backup` ran out of time |

### The runs from 0d894fcc on

The host's load was between 90 and 370, and other work used its disk. `disasters-six`, `fleet` and `misleading` shared their cores, and passed. These had 8 of their own.

| Configuration | Build | Result |
|---|---|---|
| `cramped` | just before 0d894fcc | [`recovery`](bugs/restore-leaves-disks-nearly-full.md) at 667 s |
| `six-machines` | 0d894fcc | Passed for the first time, with 117,580 pushes and 50 faults |
| `five-replicas` | b58ba15d | `gentle` 356 times. The first was [a bug of the push](bugs/later-ref-rests-on-a-compacted-pack.md). The next came when no shard confirmed a write for 5 s, and nodes reported slow disks; we suspect the host's. [`recovery`](bugs/rebuild-pages-in-turn.md) at 1,110 s. A drain took 78 s of 90, most of it in one pass of repair |
| `cramped` | 13d3ad9d | [`recovery`](bugs/forfeited-lines-take-minutes-to-go.md) at 503 s |
| `bucket` | 408c7d1e | [`recovery`](narrowing-permits.md) at 696 s. `saved`, as a mirror clone met a pack that had left the bucket, 48 s in. That is untraced |
| `three` | 2e550fa6 | [`gentle`](narrowing-permits.md) 1,962 times. `backup`, as the last restore's `fsck` ran out of time |
| `cramped` | 06f44b40 | Passed. On shared cores, f5ca491a broke `recovery`, as disks stayed nearly full for 90 s. That is untraced, and no fix for it came between |

**The checker's locks.** In that run of `bucket`, clients waited 125 s in all for the lock of its graph, in 1,300 s. So that caused no failure there. `twenty-four` was not measured.
Its proxy waited 762 s in all to learn who owns a connection.

**Unbroken pressure on disks.** We tried `cramp` as it first was, with 250 MiB left once and for all. It broke `recovery` twice, before the second of those fixes. After 6 minutes, 218 MiB of room held 89 of live packs,
about 60 more of groups and index, and 69 of former lines, of which 28 were trunk's and may not go. Live data alone thus outgrows that disk soon after garbage begins to go.
With the room renewed, garbage barely reaches its mark within the fault's ten minutes. On shared cores, three runs of three ended with no violation, but as proving nothing.

A trace of the first form showed why no change to the system could pass it. These MiB were on one disk at 400 s:

| Live, or never forfeited | Groups and index | Garbage under two minutes old | Older garbage | Orphans | Room |
|---|---|---|---|---|---|
| 96 | 63 | 22 | 20 | 15 | 2 |

Garbage may go only once it takes two thirds of what live data leaves, which was at 420 s. The fault lasts two minutes more, in which the first two columns grow by about 50 MiB.
Only 37 could be freed or were free. The trace also found that [orphans stayed too long](bugs/orphans-keep-a-disk-full.md).

So `cramp` again fills each disk once, but leaves more room, and one more client fills that with garbage. Its rules, waits and other load are as they were.
These runs had the fix for orphans, and shared their cores.

| MiB left | More garbage, MiB a second | Result |
|---|---|---|
| 250 | 0 | `progress` at 370 s. Of 165 MiB of packs, 3 could have been forfeited, and 73 were the checker's restored copies |
| 640 | 1.5 | Passed. Garbage went early from 278 s |
| 640 | 1.5 | `recovery` at 408 s. A restore took 80 MiB, and disks were first nearly full while 100 MiB was ripe and as much awaited cleaning. A minute later live data and young garbage alone filled them |
| 1,024 | 3.5 | Passed. Garbage went early from 216 s. Another model judged this an easing after a failure, so `cramp` keeps 640 and 1.5 |

Still open is the lag that the third shows. A choice takes two turns of 10 s, a new owner begins afresh, and cleaning takes an fsync for each segment, which under tiny limits is 256 KiB.

### The runs from b605db86 to 8c957874

All had 8 cores of a host whose load was between 150 and 450. A star marks a commit before its rebase.

| Configuration | Build | Result |
|---|---|---|
| `nine` | b605db86 | Void after 6 minutes, as its binary lacked the tests' clock. Its cores were 92% busy, and it showed [the cost of absent objects](bugs/missing-objects-cost-searches.md) |
| `nine` | the first half of that fix | Stopped after 16 minutes. Drains had taken 48, 64, 57 and 88 s of 90, and an `fsck` 70 s |
| `nine` | 7802f15f | Stopped after 13 minutes. The first drain took 38 s, and the second had not ended after 95 s. We kept no logs, and do not know why |
| resizes alone, at half the load | 804abacc* | Stopped after 9 minutes. Twenty removals each took under 30 s |
| `nine` | 8c957874 | `recovery` in `former-member`, at 698 s. A wiped node took 23 s to get its 24,154 packs, and 7 s later the redundancy check had shown 450 slots. Nothing else was wrong in 74,200 pushes |
| `cramped` | 804abacc* | Passed, [though a tenth of its pushes were refused](bugs/burst-outruns-early-expiry.md) |
| `disasters-six` | 90cec892* | We had reported no miss, but its log ends in `recovery`: [the check of names](slow-upkeep.md) took over 90 s |
| `disasters-six` | 558591b4 | [`listed` and `mended`](bugs/recovered-line-stays-unindexed.md) |
| `disasters-six` | e98954dd*, 8c957874 | Both got past that, and failed in the fault `mend`: the command was still at work after 270 s. Both shared their cores with other runs. It took 124 s at 90cec892*, also on shared cores, so this may be a regression |
| `disasters`; `rot` | 2f76263a; 8c957874 | Passed |
| `twenty-four` | 2f76263a | `progress` at 622 s, and `gentle` 540 times, in 43,554 pushes. Those were requests that the checker did not send, as about 8,000 were waiting inside it. Other runs swamped its disk |
| `six-machines` | 2f76263a | `gentle` 1,227 times, the first of them also a request that was not sent, and `recovery` at 863 s, in 78,971 pushes |
| differential | 558591b4 | Only `tiny-3`'s random games ended. One failed, since the test did not know that a push deletes no stranger's unlisted ref. Its transcript now passes |
| differential | 2f76263a | `recent-3` passed, and so did `tiny-6` but for [game 1201](bugs/deepen-boundary-differs.md). The listing games of `usual-3` passed, and [two of `usual-6` failed](bugs/named-branch-listed-once.md). The rest was stopped or not begun. In `recent-6/1500`, stock Git's server "did not send all necessary objects" to a blobless clone, which the test does not excuse |

### An hour on six nodes

This was `faultcheck run --nodes 6 --seed 4 --duration 1h --grace 5s --timeout 90s --rate 15` at 804abacc*, with usual limits and two shards, beside other runs.
Few of its faults were restarts, and none changed the membership, so that three nodes lived for 57 minutes or more. It found no violation in 49,421 pushes and 152 faults.
To make garbage, `coppice bench --rate 30` pushed to a further repository through all nodes, sick ones too. It missed 11,919 of 107,684 pushes, and got no wrong answer.

| Minutes | Disk of a node, MiB | Its packs, MiB | Resident memory of those three, MiB | Their goroutines |
|---|---|---|---|---|
| 0-9 | 233 | 71 | 488 | 516 |
| 10-19 | 512 | 193 | 850 | 556 |
| 20-29 | 592 | 243 | 997 | 638 |
| 30-39 | 433 | 189 | 1,097 | 559 |
| 40-49 | 530 | 238 | 1,200 | 598 |
| 50-59 | 607 | 285 | 1,199 | 598 |

These are means of a sample each minute.

**Disks** cannot be level under this load, which leaves its branches behind. The generator also abandons branches when it misses, so in minute 25 we gave its refs a `--ttl` of 5 minutes, and the disks halved.
In minutes 24, 42 and 59, `fsck` found 559, 370 and 466 MiB of live packs, and the nodes held 659, 606 and 525 MiB for each copy. That includes the restored repositories, which come and go.

**Memory** still rose by 5 to 10 MiB a minute, and the last row is flat only because it has a restart. The live heap was about 170 MiB in minutes 24 and 42 alike.
What grew was the collector's target, which [rises slowly to a bound](collector.md) that these nodes had not reached. A longer run must show that it stops there.
For that live heap the bound is 1.5 GiB (`TestTheCollectorsRoomStopsGrowingUnderASteadyLoad`).

### The runs on a disk of their own

Each run below is `make faults SEED=1 ONLY=...` on 8 cores of its own. Two or three ran at a time, and no other work used their disk. No run lost a push, as far as it
was judged. One each of `usual-limits`, `nine` and `five-replicas` gave wrong answers, on builds with a change that was then undone.
[The last run of each configuration](../docs/faults.md#the-latest-runs) is not here.

| Configuration | Commit | Pushes acknowledged | Faults | Result |
|---|---|---|---|---|
| `bucket` | 5c13322 | not judged | 35 | **`recovery`:** a wiped node was ready after 38 s, having copied 64,000 packs. [Its large ones belonged in the bucket](bugs/bulk-waits-behind-small-moves.md). One repair had taken 84 s of 90. It was stopped while it read back |
| `bucket` | 5086e87 | not judged | 23 | stopped with no violation, since the large packs of shared lines were still staying on the nodes |
| `bucket` | 724e82b, with the fix of 011f22b | not judged | 43 | **`repair`:** after the last fault, the check of the repository whose trunk is forced did not end in 90 s. [That has been changed](bugs/fsck-reads-too-far-ahead.md). Each wiped node was ready within 14 s. It was stopped while it read back |
| `bucket` | c8765dc | none | 0 | stopped before its cluster had started |
| `usual-limits` | de5e3f3, with the fix of 53ab58d | 77,174 | 49 | **`linearizable`** twice: a node that could not reach a shard showed a ref as absent. That fits [the zero id for a ref that could not be read](bugs/slow-shard-taken-for-down.md), which 56a9e4a undid. There was no other violation, and no recovery took over 10 s |
| `trust-disks` | 7c0076d | 104,872 | 49 | passed. The slowest recovery took 19 s of 30. [The last mirror took minutes](bugs/mirror-reads-every-run.md), which is fixed |
| `five-replicas` | 5c13322 | 75,016 | 30 | **`recovery`:** a wiped node was ready after 31 s, having [fetched its packs several times](bugs/rebuild-fetches-packs-again.md). It was read back, with no other violation |
| `five-replicas` | 7c0076d | 86,591 | 35 | **`recovery`:** the cluster was healthy 33 s after five nodes joined five, with crashes. It was stopped before it had read back. The record until then has no other violation |
| `five-replicas` | ece44ac | 92,950 | 35 | **`recovery`:** the same took 37 s, amid [needless elections](bugs/busy-leaders-taken-for-silent.md). It was stopped and judged likewise |
| `five-replicas` | 974ba51 | 79,310 | 35 | **`recovery`:** the same took 32 s, the last 5 s of them only for members that moved to spread the load. **`linearizable`** 5 times: a push's advertisement [gave a zero id for a ref that it could not read](bugs/slow-shard-taken-for-down.md). It was stopped and judged likewise |
| `twenty-four` | 5ba60e0 | 68,290 | 25 | **`recovery`:** after `former-member` a wiped node [could not learn its cluster](bugs/wiped-node-never-hears-its-peers.md). **`gentle`** 24 times: after a join, landings waited up to 40 s and some ended as "unknown", and [a push took a minute](bugs/push-reads-shared-lines-in-turn.md). It was stopped while it read back |
| `nine` | de5e3f3 | 124,018 | 49 | **`linearizable`** 13 times, from zero ids for refs that could not be read, which are no longer sent: without the empty reads that came just before a push, the record has no violation. The slowest recovery took 12 s of 30. It was stopped, and judged, while it asked for ids that do not exist, of which about 210 a minute were answered |
| `three` | 93963fb | 97,782 | 49 | passed. The slowest recovery took 12 s of 30 |
| `usual-limits` | 39388b1 | 67,754 | 49 | passed |
| `twenty-four` | 39388b1 | 62,756 | 19 | **`gentle`** 50 times: in a rolling restart, [landings waited for a minute, or ended as "unknown"](bugs/landings-in-doubt-on-full-cores.md). It was stopped in `former-member`, and not judged otherwise |
| `twenty-four` | 39388b1, with part of [48ca3f6](bugs/search-reads-ahead-past-its-filters.md) | 48,667 | 14 | **`gentle`** 107 times in a join. All but five were such landings. One push of four refs was refused as overloaded, and one push ended as "unknown". It was stopped, and not judged otherwise |
| `twenty-four` | 581fa1a, with the changes of 48ca3f6 and 0856647 | 85,592 | 24 | No write failed in the join or the rolling restart. **`progress`** in `slow-network`: the checker's process, which also relays the nodes' calls, had been minutes behind with its checks of packs since `empty-disk`. One repair had taken 71 s of 90. It was stopped, and not judged otherwise |
| `twenty-four` | 7292ec6, with the checker of 43b3618 | 36,826 | 14 | stopped with no violation, to take in [a change to `fsck`](bugs/fsck-of-a-wide-cluster-waits.md). It was not judged |
| `bucket` | 39388b1 | 113,644 | 53 | passed. No recovery took over 10 s of 30, and the slowest repair took 31 s of 90. Reading back took 56 minutes, mostly to [ask for ids that do not exist](bugs/slow-recovery-on-full-cores.md). From 21 minutes into that, other work shared its cores |
| `five-replicas` | 39388b1, with the changes of 6569499 and 0ecfb1b | 77,170 | 35 | **`recovery`:** the cluster was healthy about 37 s after five nodes joined five, with crashes, since [the index took every core](bugs/anti-entropy-takes-every-core.md). It was stopped while it read back. The record until then has no other violation |
| `five-replicas` | 3010cf6, with the change of 0ef15fb | 153,989 | 45 | That join took 29 s of 30. **`recovery`:** after 22 minutes, a wiped node was ready after 34 s, having [copied 68,000 packs](bugs/repair-crowds-out-a-rebuild.md). It was stopped before it read back. The record until then has no other violation |
| `five-replicas` | 7a52c9b, with [a change that was not kept](bugs/slow-recovery-on-full-cores.md) | 116,567 | 38 | stopped with no violation in its faults, when that change was dropped. The slowest recovery took 25 s of 30 |
| `five-replicas` | 5cbcbc4, with the changes of fcfc6f0 | 165,728 | 49 | **`recovery`:** after the last fault, two wiped nodes were ready after 37 and 38 s. It was stopped before it read back. The record until then has no other violation |
| `twenty-four` | 1b2c723, with the change of 1edee66 | 101,899 | 33 | **`recovery`:** 30 s after three nodes joined with crashes, every node was still rebuilding. No other recovery took over 16 s. It was stopped while it read back. The record until then has no other violation |
| `twenty-four` | 4335614, with more logging | not judged | 32 | a study, in which the checker noted a late recovery and went on. It shared the host's socket table and mounts with other tests, which spoiled it. **`recovery`:** `unreachable` lasted for minutes, so a zone was given up as dead, and the cluster was healthy [64 s after its return](bugs/drain-waits-for-a-clean-round.md). An earlier recovery had taken 30 s of 30. In `resize-crash`, played by hand, the crashed nodes could not start, since another process kept their old mounts alive. It was stopped there |
| `bucket` | 50f4107 | not judged | 15 | stopped after four minutes, with no violation, since its cores were needed for fixes |
| `usual-limits` | 7a52c9b | 72,674 | 49 | passed |
| `lying-bucket` | 7a52c9b | 14,179 | 8 | passed |
| `outages` | 7a52c9b | 7,273 | 3 | passed |
| `one-zone` | 7a52c9b | 5,450 | 6 | passed |

### The runs on a shared disk

Each run below is `make faults SEED=1 ONLY=...` on 8 cores of its own, which it kept full. The host's other 24 cores ran other tests, at a load average of
50 to 500, and all shared one disk. Every run is listed, in order for each configuration, and a failure counts whatever the host was doing. No run lost a push or
gave a wrong answer, as far as it was judged. But **`five-replicas` and `twenty-four` did not pass**, since they [recover too slowly](bugs/slow-recovery-on-full-cores.md).
Nor did `bucket`, `nine` or `three`.

| Configuration | Commit | Pushes acknowledged | Faults | Result |
|---|---|---|---|---|
| `five-replicas` | 369e455 | 132,794 | 35 | **`recovery`:** 30 s after five nodes joined five, with crashes, two were not ready. It was stopped while it read back. The record until then has no other violation |
| `five-replicas` | a7d0ae8, with the fixes of d4139a6 | 95,694 | 33 | **`recovery`:** two wiped nodes were ready after 36 s, having copied 40,000 packs each. It was stopped before it read back. [That copying has since been changed](bugs/rebuild-one-call-a-pack.md) |
| `five-replicas` | 44b1341 | not judged | 14 | **`recovery`:** 30 s after `old-disk`, that node was still rebuilding. `make test` ran on the same disk. It was stopped there |
| `twenty-four` | 284f2aa | 8,348 | 3 | **`recovery`:** for 30 s after `resets`, most writes took seconds or failed, and no change landed. The host's disk was saturated, and a run of `three` beside it failed in the same seconds |
| `outages` | e6c3867, with the fix of 60af618 | 7,123 | 3 | passed |
| `nine` | b4f9755 | 163,205 | 49 | **`saved`:** every fault was played with no violation, but in reading back, one fetch of a listed branch [waited for over 60 s](bugs/listed-tip-waits-for-a-search.md). The branch was intact, and that wait has since been fixed. It was stopped, and judged, while it asked for ids that do not exist, of which about 60 a minute were answered |
| `three` | 369e455 | not counted | 30 | no violation until `wrong-clock`, where it ended since its binary had been built without the means to set the clock |
| `three` | 60af618 | 18,847 | 10 | **`recovery`**, and **`gentle`** 671 times: twice every write took seconds, and pushes were refused as overloaded. That was beside `twenty-four`, and in the second spell a synced write took 0.3 to 1 s on every node |
| `three` | 60e9973 | not judged | 29 | **`minority`:** a deaf node did not answer a push in 30 s. [That has since been changed](bugs/cut-off-node-searches-on.md) |
| `three` | 9b84c52 | not judged | 30 | **`recovery`:** 30 s after `wrong-clock`, a node was still rebuilding, and a shard had no leader. The nodes' synced writes took 0.7 to 1.6 s, while `make test` ran on the same disk. It was stopped while it read back |
| `bucket` | 51d345e | not judged | 1, then 24 | stopped twice with no violation: once for that same binary, and once because [`fsck`](bugs/fsck-waits-in-turn.md) was nearing its limit |
| `bucket` | 75e5e40 | not judged | 26 | **`repair`:** after `flipped-bits`, `fsck` did not finish in 90 s |
| `bucket` | c6ee668 | not judged | 27 | **`recovery`:** 30 s after three nodes joined three, one was still rebuilding. The repair after `flipped-bits` had taken 92 s |
| `bucket` | b4f9755 | not judged | 27 | **`recovery`:** at the same fault, 1,019 slots of 1,024 had been checked, and [uploads were crowding the catalog](bugs/uploads-crowd-the-catalog.md), which has since been changed. The repair after `flipped-bits` took 79 s of 90 |
| `lying-bucket` | d4139a6 | 13,542 | 8 | passed |
| `one-zone` | 3ac65be | 5,641 | 6 | passed |
| `trust-disks`, `usual-limits` | | | | not run since [bedbb9b](#the-runs-before-the-fixes-of-the-bugs-in-this-journal), where they passed |

### The runs before the fixes of the bugs in this journal

Each run below is `make faults SEED=1 ONLY=...` on a machine of 8 cores, which it kept full, unless it says otherwise. No run that was judged lost a push or gave a wrong answer,
but **three configurations have been too slow on such a machine**.

| Configuration | Commit | Pushes acknowledged | Faults | Result |
|---|---|---|---|---|
| `three`, `trust-disks`, `usual-limits` | bedbb9b | 255,797 | 144 | passed |
| `twenty-four`, on 30 cores | 57207f9 | 83,903 | 48 | passed. At 9d6ae74, on 8 cores, it failed **`recovery`** |
| `nine` | b275aee | 194,658 | 48 | passed. Reading everything back took an hour |
| `outages`, `one-zone` | 66d677e | 11,256 | 9 | passed |
| `lying-bucket` | 66d677e | 12,495 | 8 | passed |
| `five-replicas` | 9d6ae74 | not judged | | **`recovery`:** 30 s after five nodes joined five, members were still moving. At 66d677e, on 30 cores, every fault was played with no violation, but that run was stopped before it was judged |
| `bucket` | bedbb9b | not judged | | **`repair`:** `fsck` did not finish in 90 s |

At d9e8211, which has most of those fixes, `faultcheck run --tiny --seed 1 --duration 5m` found no violation in 42,265 pushes and 25 faults. In other runs a cluster three times took 60 s to
call itself healthy: twice [at its founding](bugs/own-cluster-taken-for-a-stranger.md), and once [after a freeze](bugs/rest-outlasts-recovery.md).

### The latest runs

**No run that was judged lost a push or gave a wrong answer, but three configurations are too slow to recover.** Each is `make faults SEED=1 ONLY=...`
on a machine of 8 cores, which it kept full. `twenty-four` had 30.

| Configuration | Commit | Pushes acknowledged | Faults | Result |
|---|---|---|---|---|
| `usual-limits` | 3c79dbf | 78,919 | 48 | passed |
| `twenty-four` | c5faabe | 86,932 | 48 | passed |
| `outages`, `lying-bucket`, `one-zone` | c5faabe | 26,426 | 17 | passed |
| `three`, `trust-disks` | 51188c5 | 228,698 | 96 | `saved`, once each: a mirror timed out. Runs since that change were stopped before they were judged |
| `nine` | 3c79dbf | not judged | | **`recovery`:** after 30 s, one slot of 1,024 had yet to be shown sound |
| `five-replicas` | 3c79dbf | not judged | | **`recovery`:** a wiped node was not ready in 30 s |
| `bucket` | 3c79dbf | not judged | | **`progress`:** a branch with `--ttl 1s` had not expired in 30 s |

On 8 cores, `twenty-four` was also late to recover, and one node took over 30 s to stop.

### Earlier runs

These runs are from before the checker had merges, tags, SSH, tiny limits and the faults from `wrong-node` on.
On commit 41a2718, **17 runs on one machine found no violation**, in 473,341 acknowledged pushes and 399 faults.
An hour on separate machines, three small fixes earlier, found none in 4,419,030 pushes, at 1,221 a second.
[One of the bugs that it found](#bugs-that-it-found) lost acknowledged pushes.

A clean run is evidence, and not proof. The last two bugs each showed in just one full run of a dozen or more, and a seed
does not repeat the interleaving. The lost ref log was seen once and never reproduced here, so these runs say little about its fix.

### On one machine

Each configuration is `make faults SEED=... ONLY=...`, as root. Three ran at once on a machine of 32 cores, with a load average of 40 to 110.

| On 41a2718 | Seeds | Pushes acknowledged | Faults | Violations |
|---|---|---|---|---|
| `three` | 420 | 33,899 | 32 | 0 |
| `nine` | 201, 405 | 78,984 | 64 | 0 |
| `twenty-four` | 201, 407 | 99,429 | 64 | 0 |
| `five-replicas` | 422 | 48,486 | 34 | 0 |
| `bucket` | 402, 416 | 73,819 | 72 | 0 |
| `direct` | 45, 408 | 75,222 | 72 | 0 |
| `outages` | 411 | 6,304 | 3 | 0 |
| `faultcheck run --nodes 6 --log-rate 30` | 418 | 37,502 | 32 | 0 |
| `faultcheck run --faults combined --duration 35s`, five times | 64575095 | 19,696 | 26 | 0 |

`scripts/broken-builds` caught all four builds there. These are the runs since d32e85a that came before, less one in
which the first draft of `outages` failed by its own mistake:

| Commit | Runs | Pushes acknowledged | Faults | Violations, since fixed |
|---|---|---|---|---|
| 4006848 | 24: every configuration, and 15 of 35 s | 390,999 | 344 | **1**, `gentle` |
| 3c06ea7 | 11: all but `outages`, and 5 of 35 s | 262,994 | 228 | **2**, `alive` |
| 0a9c835 | 6: all but `outages` | 246,914 | 202 | **1**, `alive` |
| earlier, from d0183e7 | 13: of 2 or 3 minutes, mostly resizes and wipes | 232,296 | 185 | 0 |

### On separate machines

Commit 0a9c835 ran on three virtual machines of 8 cores, one to a zone, about 60% busy, with a grace of 3 s. A fourth ran
`faultcheck load --rate 2000`, with the usual 200 users and mix. The network was tunnelled, which takes CPU.

**The hour is seven parts, each on a newly founded cluster,** because this load fills a disk of 8 GiB in ten minutes. So it says
nothing of a cluster's ageing, and three nodes have only one shard. Each part was read back, judged, and passed `coppice fsck`.

| Part | Seconds | Pushes acknowledged | A second, outages included | Faults | Longest time with no ack | Violations |
|---|---|---|---|---|---|---|
| 1 | 500 | 615,653 | 1,231 | 7 | 11 s | 0 |
| 2 | 520 | 653,939 | 1,257 | 8 | 11 s | 0 |
| 3 | 520 | 641,869 | 1,234 | 8 | 6 s | 0 |
| 4 | 520 | 634,858 | 1,221 | 8 | 14 s | 0 |
| 5 | 520 | 615,787 | 1,184 | 8 | 16 s | 0 |
| 6 | 520 | 633,959 | 1,219 | 7 | 12 s | 0 |
| 7 | 520 | 622,965 | 1,198 | 8 | 14 s | 0 |
| **All** | **3,620** | **4,419,030** | **1,221** | **54** | | **0** |

- 17 power losses that drop unsynced writes: 9 of a zone, 1 of two zones, and 7 of all. Five also wiped a disk.
- 15 partitions of 10 to 20 s: both ways, one way, of one link, and of every node from every other.
- 7 pauses of 10 or 15 s, and 7 clock jumps of 3 hours or a day. Five jumped ahead before a power loss of all.
- 5 spells of a disk at 30 operations a second, and 3 of a full disk.

Ready nodes failed or left unknown 160,174 writes, most of them refused as overloaded. One fetch of the read-back outlasted the grace and failed, as it may.

Earlier commits had 8.1 million pushes acknowledged on 3 to 9 such machines, through 140 faults, and lost none. They missed the rate,
at 828 and 865 a second. The last run with several shards on separate machines was of fbdd82c.

### Failover at 3,000 pushes a second

The target is that when a shard's leader or a pack node is killed, frozen or cut off, no push through a healthy
gateway fails and none waits over 1 s. `scripts/bench failover` runs six nodes on one machine and pushes through three. The other
three are the members of trunk's shard, which every advertisement reads, and are the homes and pack nodes of that shard's
branches. Its leader and then a follower suffer for 2 s. A node is cut off by dropping its packets in the kernel.

These are the longest waits from each fault to the next, in every run of e033a5f at this rate. Each run was one kind of fault
(`FAULTS=frozen`) on a fresh cluster, on 20 cores of a shared machine with a load average of 41 to 91. None of about 650,000 pushes
failed, and with no fault the longest wait was 0.06 to 0.12 s.

| | The leader, s | A pack node, s | Two runs before [the changes](failover.md#halving-the-wait), s |
|---|---|---|---|
| killed | 0.23, 0.32, **0.39**, 0.26 | 0.20, 0.17, **0.25**, 0.18 | 0.66, 0.51; 0.20, 0.12 |
| frozen | **0.51**, 0.36, 0.46, 0.34 | 0.20, 0.28, **0.29**, 0.22 | 0.75, 0.80; 0.59, 0.50 |
| cut off | **0.46**, 0.39, 0.37, 0.43 | **0.24**, 0.21, 0.23, 0.22 | 0.72, 1.01 with 25 failed; 0.66, 0.48 |

One more run of each on 41a2718, on a quieter machine, had no failure either. Killed, frozen and cut off, the leader cost 0.19, 0.33
and 0.50 s, and a pack node 0.13, 0.20 and 0.21 s.

**It takes spare CPU.** In one run of an earlier build of these changes, other work left the cluster behind before any fault. It
then refused about a third of the load as overloaded, and waits reached 4.1 s.

This has not been measured on separate machines since 4729c42, which is before homes. There, on 9 virtual machines of 8 cores,
none of 1,062,620 pushes failed in 27 faults; 26 cost at most 0.79 s, and one frozen pack node 1.06 s.

**A node that is slow, and not silent,** has [figures of its own](performance-runs.md#a-slow-machine). With `slow-network` on five replicas, which adds up to 300 ms,
pushes through other nodes waited up to 3.8 s in one run on a very busy machine, and all were answered. A change in a landing queue whose node falls silent waits 0.4 s for it.

## Bugs that it found

[The journal](fault-checker.md#what-a-whole-deck-found-once-limits-were-tiny) has the latest nine, which lost nothing. Three more are [open](#the-latest-runs).
For the earlier ones, each command is `go run ./test/faults/faultcheck run` with these flags. All are fixed.

| Bug | Rule | Flags |
|---|---|---|
| A member that came back with an empty disk, or crashed twice in quick succession, was never admitted again | `recovery` | `--seed 4 --faults cut-and-wipe,crash-loop --duration 1m` |
| While a node was down, creating `x/a` over a directory marker fenced itself on every retry, and failed | `gentle` | `--nodes 9 --seed 3 --faults rolling --duration 1m` |
| Pebble panicked when a merge deleted spent hints, on every node at once and again at each start (a churn test found it at the same time) | `alive` | `--seed 4 --duration 2m` |
| A bit flipped in the pack store's `FORMAT` file kept the node down | `recovery` | `--seed 5 --faults flipped-bits --duration 2m` |
| While the landing queue's node got no replies to its own calls, landings through all other nodes waited | `progress` | `--seed 22 --faults combined --duration 3m` |
| A data race, when a read of a shard left its batch early | `alive` | `go test -race ./test/faults` |
| A mirror of 65,000 branches got no byte for over a minute | `saved` | `faultcheck load --rate 1900 --duration 400s` |
| A shard's leader with a slow network kept the lead, and most pushes through healthy nodes failed | `progress` | `--nodes 5 --replicas 5 --seed 24 --faults slow-network --duration 1m` |
| Pebble panicked when it met a flipped bit while rewriting a blob file, and `fsck` then hung | `repair` | `--nodes 9 --replicas 5 --seed 22 --faults flipped-bits,amnesia --duration 3m` |
| A swap that was under way when a shard's lead changed hands was called unknown at once, though the old leader was about to learn its outcome | `gentle` | `--nodes 9 --replicas 5 --seed 22 --faults amnesia,flipped-bits,crash-loop,resize,rolling,blackout --duration 3m`, on a very busy machine |
| A node that was being removed was never let go, if a pack listed it beside a stand-in | `recovery` | `--nodes 9 --seed 33` |
| Power losses in the middle of moving a member made it panic, and the node was then forgotten while its shard still needed its vote. Now the gate finishes or discards a half-installed copy, and a node is kept until every group's leader is rid of it | `recovery` | `--nodes 9 --seed 43` |
| A creation whose reply was lost, and that another then beat, was left "unknown" | `gentle` | `--nodes 9 --seed 33 --faults stutter,resize,pause --duration 2m` |
| Under load, `fsck` checked about 80 refs a second, and outlasted the patience | `repair` | as in the next row |
| A node with an empty disk took 37 s to be ready. It copied eight packs at a time, and scanned every record again when one had been reclaimed meanwhile. It now copies 64 lines at a time, and reads just that line's record again. The 37 s has not recurred, with or without that | `recovery` | `--seed 35 --faults amnesia,blackout,crash-loop,full-disk,pause --rate 400 --grace 1s --duration 4m` |
| A node that had been cut off told every node to fetch its hints again; and the shards' lanes hid an overload from advertisements, so it outlasted the fault | failover | [above](#failover-at-3000-pushes-a-second), near the cluster's limit |
| A slow leader took over 3 s to give way, and pushes through healthy nodes failed meanwhile | failover | `--nodes 5 --replicas 5 --seed 24 --faults slow-network --duration 1m` |
| With `--bucket-direct`, a node that had just started opened trunk's packs one by one, and held up its pushes for seconds | `gentle` | `make faults SEED=45 ONLY=direct` |
| A ref's log showed a creation before the deletion that it followed | `logged` | `--seed 35 --faults amnesia,blackout,crash-loop,full-disk,pause --rate 400 --grace 1s --duration 4m` |
| A wiped node was ready before it had its hints, and did not ask again a node that had been away, so archived entries of the ref log were lost | `logged` | the same, and `make faults SEED=45 ONLY=direct` |
| While a majority of a shelf's nodes were away or rolled back, a read of a log came back with a hole | `logged` | `make faults SEED=103 ONLY=twenty-four` |
| With that fixed, one run in two still had 9 pushes refused in the rolling restart. It follows an outage of the bucket, in which fetches by id piled up, each sweeping every listed line. They now stop at the bucket's first failure, and the one run since has passed | `gentle` | `make faults SEED=45 ONLY=direct` |
| **Acknowledged pushes were lost.** Stand-ins had left a pack with many copies in one zone and one outside it. Removing that one's node counted copies and not zones, and the zone was then wiped | `saved` | `make faults SEED=201 ONLY=twenty-four` |
| A ref's log lost a whole life. By our reading of the run, its trail was on two owners of three; one was removed before it had handed its copy on, and the other was wiped | `logged` | `make faults SEED=201 ONLY=nine`, once |
| With `--bucket-direct`, `fsck` did not finish in 90 s. It read each pack a second time while it held one of two hashing slots | `repair` | `make faults SEED=45 ONLY=direct`, on a very busy machine |
| After a power loss of all, 19,000 requests failed for a pack that no longer existed. The like was reproduced with a copy of trunk's record that a fast clock had stamped, which beat all later ones. Nothing live was deleted | failed requests | `faultcheck load`, with one node's clock 3 hours ahead, and then a power loss of all |
| A change for the landing queue failed if its upload stalled past the grace, because trunk was not read again | failed requests | `faultcheck load --rate 2000` on 6 nodes with a grace of 3 s, 2 pushes in 130,000 |
| An acknowledgement from before a member lost its disk reached a new leader after the gate, and the next heartbeat made Raft panic | `alive` | `--seed 64575095 --faults combined --duration 35s`, 2 runs in 5; first `make faults SEED=402 ONLY=bucket` |
| A swap whose reply was lost as a shard's lead changed, and that a deletion then beat, was left "unknown" | `gentle` | `make faults SEED=201 ONLY=twenty-four`, once |

## The first runs with tiny limits

Each is `make faults SEED=1 ONLY=...` on a machine of 8 cores, which it kept full; `twenty-four` had 30. No run that was judged lost a push or gave a wrong answer,
but **three configurations were too slow to recover**.

| Configuration | Commit | Pushes acknowledged | Faults | Result |
|---|---|---|---|---|
| `usual-limits` | 3c79dbf | 78,919 | 48 | passed |
| `twenty-four` | c5faabe | 86,932 | 48 | passed. On 8 cores it was **late to recover**, and one node took over 30 s to stop |
| `outages`, `lying-bucket`, `one-zone` | c5faabe | 26,426 | 17 | passed |
| `three`, `trust-disks` | 51188c5 | 228,698 | 96 | **`saved`**, once each: a mirror timed out |
| `nine` | 3c79dbf | not judged | | **`recovery`:** after 30 s, one slot of 1,024 had yet to be shown sound |
| `five-replicas` | 3c79dbf | not judged | | **`recovery`:** a wiped node was not ready in 30 s. It failed that rule again at b275aee |
| `bucket` | 3c79dbf | not judged | | **`progress`:** a branch with `--ttl 1s` had not expired in 30 s. At b275aee it failed **`recovery`** |

## The runs before and during the redesigns

Each of these is `make faults SEED=1 ONLY=...` on 8 cores of its own. Three ran at a time on one disk, and one that was reading back shared its cores with the next.
**`twenty-four` has not passed on such a machine,** since it [recovers too slowly](bugs/slow-recovery-on-full-cores.md), so `make faults` fails.
No run lost a push or gave a wrong answer, as far as it was judged. Each run lacks the fixes that came after its commit.
[The journal](fault-runs.md#the-runs-on-a-disk-of-their-own) has those that led up to these, many of which failed.

These runs are later than the redesigns of listings and of the index. Other work kept the rest of the machine full.

| Configuration | Commit | Result |
|---|---|---|
| `stories` | c40f55aa | passed |
| `wear` | e50b6249 | passed |
| `three` | 78f2b516 | **`recovery`:** a drain of 74,000 packs took over 90 s. **`gentle`** 6 times, in a resize. **`backup`:** a restore did not end in time |
| `nine` | b42019b5 | **`repair`, `recovery` and `backup`,** each on its time limit, and **`gentle`** 5 times |
| `twenty-four` | 4ba60833 | **`recovery`,** once its load had filled the cores. It was stopped before it read back |

The rest are from before them.

| Configuration | Commit | Pushes acknowledged | Faults | Result |
|---|---|---|---|---|
| `nine` | 7a52c9b | 117,166 | 49 | passed. The slowest recovery took 15 s of 30 |
| `trust-disks` | 7a52c9b | 117,590 | 49 | passed. The slowest recovery took 22 s of 30 |
| `usual-limits` | 3f2cdf7 | 70,437 | 49 | passed |
| `lying-bucket` | 3f2cdf7 | 12,570 | 8 | passed |
| `outages` | 3f2cdf7 | 6,538 | 3 | passed |
| `one-zone` | 3f2cdf7 | 4,220 | 6 | passed |
| `three` | 7a52c9b | 156,491 | 49 | passed, with little margin: one recovery took 27 s of 30, and one repair 88 s of 90 |
| `bucket` | e784c1e | 168,894 | 53 | No violation in its faults, or in reading back every ref. **It was judged before it had ended,** while it asked for ids that do not exist. One repair took 82 s of 90. It last passed in full at 39388b1 |
| `five-replicas` | 4335614, with the changes of ea82343 and 6102d27 | 155,590 | 51 | passed. The slowest recovery took 21 s of 30, and the slowest repair 49 s of 90 |
| `twenty-four` | f54a895 | 87,700 | 31 | **`gentle`** 3 times: in the rolling restart, pushes ended as "unknown". **`saved`:** after `cut-and-wipe`, `fsck` gave up on a shard whose leader was behind. It named no lost pack. The whole test suite shared the disk, and the host ran short of memory. No recovery took over 17 s. It was stopped before it read back, and the record until then has no other violation. It did not reach [the join that it last failed](bugs/slow-recovery-on-full-cores.md) |

On three separate machines, an hour of `faultcheck load --rate 2000` at 0a9c835 found no violation in 4,419,030 pushes and 54 faults. It **missed that rate**, at 1,221 a
second. It was seven parts, each on a new cluster with one shard, so it says nothing of ageing ([details](fault-runs.md#on-separate-machines)).

## Disasters and wear

These runs play [`recover` and `mend` under load](../docs/fault-rules.md#disasters), and disks that go bad. Those at 7a52c9b and 3f2cdf7 had four or eight cores, and the rest shared 16 with other tests, at a load
average of 150 to 350. **No recovery lost more than it said that it might, and no answer was wrong.** `disasters-six` has passed three times, after four failures that each led to a change.

| Run | Commit | Pushes acknowledged | Faults | Result |
|---|---|---|---|---|
| `disasters`, seed 1 | 4c42289 | 12,669 | 4 | **`mended`:** a clone had every commit, but `mend` found no order for an earlier history of a trunk that had been forced. Two branches had to be pushed again. **`recovery`:** 90 s later a node was still rebuilding. `recover-wiped` was not reached |
| `disasters`, seed 1 | 75cbb48 | 4,942 | 5 | passed, after changes to [`mend`](bugs/cut-line-cannot-be-mended.md) and to [the rebuild](bugs/rebuild-sleeps-through-a-mend.md) |
| `disasters`, seed 1 | 2479942 | 3,785 | 5 | passed. Its folders were in memory |
| `disasters-six`, seed 1 | 73f5804 | 8,012 | 7 | **`mended`:** after six recoveries, 205 lines lost packs, and `mend` had not ended in 9 minutes. It scans the repository twice for each shared line. The run was stopped while it read back, and `recover-wiped` was not reached |
| `disasters-six`, seed 1 | 535a787, with the changes of fe214cc and f967dd6 | not judged | | **`mended`:** `mend` ended in 436 s of 540, but [refused two refs](bugs/mend-guesses-copies.md). It was stopped there |
| `disasters-six`, seed 1 | 3d751d6, with an early form of 074d722 | not judged | 7 | **`mended`:** `mend` had not ended in 270 s, which is the limit from here on. It [scanned three times for each shared line](bugs/mend-scans-for-each-line.md). **`recovery`** followed, and it was stopped while it read back. Its folders were in memory |
| `disasters-six`, seed 1 | 5ba60e0, with the changes of 074d722 | 16,048 | 7 | **`recovery`:** `mend` took 101 s, but 90 s later four nodes were [still waiting for the packs of old lines](bugs/salvage-leaves-cluster-degraded.md). `recover-wiped` was not reached. Its folders were in memory |
| `disasters-six`, seed 1 | ece44ac, with the changes of 2479942 | 18,081 | 9 | passed. The longest rescue took 108 s. Of the writes to ready nodes 6,976 [failed or ended as "unknown"](unanswered-writes.md), as many must in a disaster, and 1% waited over 43 s. Its folders were in memory |
| `recover-wiped` on six nodes, seed 1, in memory | 581fa1a | not judged | 1 | a [study of the writes that fail](unanswered-writes.md), in which each node got an eighth of a core. It was stopped after 8 minutes, when **`mend` had not ended** |
| `wear`, seed 1 | 73f5804 | 15,381 | 7 | passed, though some 350 landings ended as "unknown", most of them after a wait of a minute. [Those waits outlasted `flap`](unanswered-writes.md). That build had three bugs that would show so: [queues that raced](bugs/queues-race-for-good.md), [batches that never won](bugs/large-batch-never-wins.md), and [plain pushes that starved the queue](bugs/plain-pushes-starve-the-queue.md). None is proved to be the cause |
| `wear` without `flap`, seed 2 | 4c42289 | 2,725 | 5 | passed. The longest wait was 7 s |
| `recover-wiped` on six nodes, seed 2 | 4c42289 | 3,222 | 2 | passed |
| `recover-behind` and `recover-wiped` on nine nodes, seed 3 | d4139a6 | 36,303 | 4 | It was stopped before it read back, with no violation until then. After the fourth recovery, **one `mend` took about 8 minutes** |
| every disaster on three nodes, seed 1 | 369e455 | 7,234 | 5 | passed |
| disasters on six nodes, seed 1 | 369e455 | 27,207 | 3 | `mend` [could not mend a line that had been cut](bugs/cut-line-cannot-be-mended.md), which is fixed. The checker then wrongly asked for a trunk that a recovery had undone, and the run was stopped |
| `flipped-rows`, then `wipe-beside-slow` | 369e455 | not judged | 2 | **`recovery`:** one member of the catalog group was wiped, and a second then found a flipped bit that no one had read, though `status` had said healthy. With two bad disks of three the group stopped, as it must. `flipped-rows` now ends with a restart, as `flipped-bits` does, and [`rot`](fault-checker.md#damage-that-no-one-has-read) has none |
| `rot`, seed 1, in memory, ending with two wipes and no restart | 5c13322 | 17,919 | 3 | passed, but so did a build that never reads its rows again |
| `rot`, seed 1, in memory | 4ed5797 | 16,135 | 2 | passed |
| `stories`, seed 1, in memory | 4ed5797 | 17,455 | 10 | No violation in its faults. It was stopped after reading back for over four minutes, which the judge counts as **`saved`**, for the mirror that was under way |
| all stories on three nodes, under `pause,kill,lost-replies`, in memory | 4ed5797 | 1,921 | 3 | passed |
| `disasters`, seed 1 | 7a52c9b | 3,581 | 5 | passed |
| `disasters-six`, seed 1 | 7a52c9b | 8,429 | 9 | passed |
| `rot`, seed 1 | 7a52c9b | 18,629 | 2 | passed |
| `disasters`, seed 1 | 3f2cdf7 | 3,485 | 5 | passed |
| `disasters-six`, seed 1 | 3f2cdf7 | 9,184 | 9 | passed |
| `rot`, seed 1 | 3f2cdf7 | 19,215 | 2 | passed |
| `wear`, seed 1 | 3f2cdf7 | 10,640 | 7 | passed |

## Later bugs that it found

Those of the latest runs have [entries of their own](bugs/slow-recovery-on-full-cores.md). The ones below were failures to recover in time too, and none lost data.
[Their entry](repair-loop.md) has the evidence.
The first three were found by sampling and by reading, and the failures that led to them were not reproduced.

| Bug | Change |
|---|---|
| Repair, the redundancy check and the expiry of refs and pins ran in turn, so each waited for the others. | Repair and the check have a loop of their own. |
| The roots of a refused push were looked up one at a time, which used up that task's 10 s. | They are looked up sixteen at a time. |
| A wiped node counted copies of new pushes as progress, so its timeout never ran out. | Those packs are copied, and not counted. |
| A node that was stopping waited for searches for ids that do not exist, in five removals of six. | Those searches are told to try again when the drain ends. |
| After a bit flipped in a Pebble block of 1.6 MB, Pebble took 28 s to report the damage (`bucket`, at b275aee). | The large set in the index that made such blocks is split (8a94b78). |
| A table of Pebble's that an earlier cut had split stayed corrupt for good (`bucket`, at b275aee). | Each half is cut out. |
| After five nodes joined five on 8 cores, all were still rebuilding at 30 s, and two groups were still moving members (`five-replicas`, at b275aee). | The index hands over many partitions at once (6e01566), and the catalog group no longer moves for the sake of load (9d6ae74). |

The journal has [the nine before those](fault-checker.md#what-a-whole-deck-found-once-limits-were-tiny), which lost nothing, and
[the first 29](fault-runs.md#bugs-that-it-found), each with the command that shows it. All of those are fixed. **One of them lost acknowledged pushes:** removing a node
counted a pack's copies and not their zones, and the remaining zone was then wiped. Two lost entries of the ref log, and one of those was never reproduced.

## Old builds that the checker failed

A build whose members read their rows again only after five hours was tried by hand, once. `rot` reported `recovery`.

The faults of slips, clocks and buckets were played against commit 644e086, which had the defects that they are meant to find.
Each was one short run, with `policy config` translated to that commit's flags.

| Fault | What the checker reported of 644e086 |
|---|---|
| `former-member` | two leaders: 43 acknowledgements by the minority, and 326 histories that are not `linearizable` |
| `wrong-node`, `no-peers` | `healthy`: a dead node was shown as ready |
| `wrong-flags`, then `wrong-cluster` | `healthy`, `listed`, and 56 histories that are not `linearizable` |
| `wrong-flags`, with a bucket | `saved`: packs went to the mistyped prefix |
| `bucket-drop` | `saved` |
| `one-zone` | `progress`: nothing worked once the first zone had gone |
| `wrong-clock` | 167 histories that are not `linearizable`, and 112 logs with holes |
| `forbid`, `supervisor` | `forbidden`, 36 times, and `removed` |
| several of those runs | `dropped` |

The stories and the revocation were played against commit bd82da2, which passed without them. A run of 90 s with tiny limits,
of `forbid,pause,mute,forbid,deaf,kill,amnesia,unreachable`, reported `closed` 34 times, `claimed` 34, `landed` 29, `revoked` 8 and `view` 2.
With `--all-stories`, 22 s of `pause,kill,lost-replies` reported `globbed` 8 times, `pruned` 13, `reported` 13 and `forbidden` 11.

`recover-behind` on six nodes was played against bd82da2 too, and stopped in its second recovery, which `mend` could not put right. It reported `closed` 6 times, `mended` 8,
`linearizable` once, for two names that clash, and `saved` 3 times: a repository had gone, and two pushes from after the recovery could not be fetched.
`flipped-rows` and `short-packs` found nothing in one short run of that commit.

`listed` also fails for a cluster whose grace period is shorter than the checker was told. No build has been seen to fail
`settings`, `two-down`, `wrong-zone`, or the bucket's other lies.

## The check from outside

Each is five minutes of [`test/promises/check`](../test/promises/README.md), on 8 cores that other work shared, with the nodes' folders in memory.
Six nodes had `--machines --tiny`. No seed was run twice. Seeds 601 to 604 had each found a bug; `bugs/` has their entries.

| Seed | Nodes | Commit | Writes acknowledged | Faults | Result |
|---|---|---|---|---|---|
| 701 | 3 | 8c957874 | 6,619 | 17 | every rule held |
| 702 | 6 | 0da9d037 | 5,682 | 13 | every rule held |
| 704 | 3 | 4503de76 | 9,627 | 16 | every rule held |
| 703 | 6 | 9af62283 | 6,535 | 14 | every rule held |
| 705 | 3 | 13e669da | 11,206 | 18 | **no pass:** every rule held, but one read of a ref by the API got status 200 with no tip in its body, which was not recorded. [The likely cause](bugs/success-with-no-body.md) is fixed |
