# The last checks for 0.5

A model that wrote none of the server made these, with real processes. Other work kept the machine's load between 75 and 385, so no figure here is a timing.
[The earlier checks](runs-for-0.5.md) and [the verdicts on changed tests](second-reading-0.5.md) are apart.

## The scripts of earlier bugs

186 scripts each show one bug of an earlier release. They had not been run whole since the index went. At f764fac7, 184 passed, and so all 13 that failed on 0.4.

| Failed | Kind | Cause |
|---|---|---|
| A push of a million commits is refused for memory | **A regression.** The real 0.4 took it. | Ids of 32 bytes made a commit's node 504 bytes, from 432, so a million no longer fit in 448 MiB. It passes since dd25d9a6. |
| A renamed repository's crowd is never unlisted | The mechanism has gone. | Only an administrator now unlists. The advice names the new name, which was the bug. |

Three that pass were written against the index, and now test only its promise: that a commit is found by its id.
Of those on the catalog and Raft, 18 passed again at 32d3a8d2. Of those on packs, moves and listings, 48 did at b46282ff.

## A cluster's life

Five users of stock Git pushed, deleted, landed, fetched by name and by id, and ran `fetch --prune`. Each listing and advertisement was judged against what had been acknowledged:
no own or named ref may be absent, and no tip may be old. After each stage came a mirror clone, two lean ones, and `fsck`.

| At | Nodes | Stages | Result |
|---|---|---|---|
| f764fac7 | 3, then 6, then 3 | An upgrade from the real 0.4 with three kills, and its backup; a restore; a cut and then a death; full disks; `recover`; a rename; a revocation; a join; removals | Held |
| f764fac7 | 6, then 9 | An upgrade after a crash; old and empty disks; cuts; `resume`; a join; removals; a restore | **Failed.** Five advertisements by a gateway in a cut-off zone lacked a name. New nodes also told callers that disks were lost "on 0001-01-01". |
| ae1b2d9b | 6, then 9 | Those, but for the long cut and the restore | Held |
| b1ebe2a9 | 3, and a cache | A rotten cache, a revocation, a cut, a restore, `recover`, full disks | Held |
| 12ef3282 | 3, then 6, then 3, with a cache and both formats | An upgrade, restores, old disks, `recover`, a join, removals | **Failed.** Small SHA-256 fetches ended in "early EOF", which the judge then took for an honest failure. |
| 137983dc, with names as sets | 3 to 12, in three runs | The stages above, and the outage or partition of each set of members, also while rows moved | Held. Both finds of f764fac7 had gone. |
| 417c9b1a, with a spare follower | 3 | Cuts, pauses, old and empty disks, `resume`, `recover` | Held |
| b46282ff, with records that name their shard | 3 to 9, in four runs | Joins and removals between wipes, outages and full disks; wipes while packs followed their slots | Held. Nodes that joined with 110 MiB free left a shard that had no slots down. |
| 184adfbc, the last | 3, then 6, with a cache and both formats | An upgrade from the real 0.4, empty and old disks, wipes while packs followed their slots | Held |

A second script sent eight kinds of clone, with Git LFS, through a cache whose disk was rotten, lost, full or tiny, and after a purge, a revocation and a restore. All were right.

What the real 0.4 stored opened whole at d8f83c69: LFS, statuses, quotas, minted and revoked tokens, undo, a deleted repository, logs, a bucket and a backup.
One check there failed, and was wrong: it asked a backup of 0.4 for callers' names, which 0.4 never saved.

## Other finds

| At | What | Now |
|---|---|---|
| 12ef3282 | A leader's bundle had a trailer of SHA-1 in any repository. Every first push needed the catalog group. | Fixed in c8aac9f7. Of 40 races between a first push of each format, each had one winner. |
| 12ef3282 | A cache repeated the format that a repository had before its first push, which failed one clone. | Fixed in 3e82a558. |
| 137983dc | A read token's 500 globs, under as many user names, grew a shard by 22 MiB in 17 s. On 0.4 they took nothing. | Rationed, and [still open](../docs/known-issues.md#security). Our control grew too, so the figure includes history. |

## The promise check

| At | Nodes | Result |
|---|---|---|
| f764fac7 | 6, with only cuts and lost disks | All 44 rules held. `minority` judged 176 writes, and had judged none on six nodes since the index went. |
| cb10fe4c | 3 | Void. Another process had its ports. |
| cb10fe4c | 6, with 13 kinds of fault | **Failed** `answered`, once in 28,904. No other rule broke, and `minority` was not played. |
| daefbd11 | 3, for 2.3 minutes, with six kinds of fault | All 44 rules held, with 5,709 acknowledged writes. |
| daefbd11 | 6, for as long, with five kinds | All 44 held, with 4,256. The fault under which `answered` had failed was not among them, so that failure stands. |

That fetch, of all refs with `blob:none`, was still at work after 52 s, while a zone was rolled back. It had made about 900 reads and over 1,000 swaps, presumably for its lease.
Others like it took 5 to 10 s. The load was about 340, which proves nothing, and we did not trace it further.

One change of the server, 07a464d3, came after these. Only the last run of a cluster's life has it.

## The differential test

Its short games passed at daefbd11. We stopped a few long games of cb10fe4c after 16 minutes, with no verdict. So `make differential` has not run whole on this release, though [40 of its games have](#forty-long-games).

## The final server

Another model that wrote none of the server made these. The final server is that of 4aae2167. The machine's load was between 60 and 350, and the nodes' folders were in memory, so no fsync was tested.
A star marks a commit before it was rebased. 53871cde* lacked only the changes in review, some renaming in the code and a scan's tiny pages.

### Every fault, from outside

[The list](../test/promises/list.md) gained twelve promises of 0.5, which no client of this checker tries. It has rules for 124 of its 214.
These are the steps of `make promises`, with six minutes or more in place of five, so that each run played all 19 faults.

| At | Nodes | Seed | Acknowledged writes | Result |
|---|---|---|---|---|
| 53871cde* | 6, with `--machines --tiny` | 72 | 10,300 | All 44 rules held |
| 4aae2167 | 3 | 73 | 16,403 | All 44 held |
| 4aae2167 | 6, with `--machines --tiny` | 74 | 13,394 | All 44 held |

The fetch that once took over a minute did not recur, and is still untraced.

At 53871cde*, users of stock Git also pushed up to 150 new refs at once to six nodes, in both formats. That held through outages, a kill, a wipe, a power cut and a restore.
**In a partition, 93 checks found an advertisement without an own or a named ref.** The few that we traced were made or named during the cut, as in [the known limit](bugs/push-across-a-cut-still-misses-its-branch.md).

### All the scripts of earlier bugs

Of 186, 183 passed at ba1db24c, and 184 at 4aae2167.

| Script | ba1db24c | 4aae2167 | Why |
|---|---|---|---|
| A renamed repository's crowd is never unlisted | Failed | Failed | Only an administrator now unlists. |
| `--deepen` among 33,000 refs | No verdict in 900 s | Passed in 848 s | Its one pusher is now shown its own refs, and Git matches 3,000 refspecs against them. The server took 0.5 s for a push. |
| A burst on six nodes that share a core | **Failed.** Three of another token's pushes timed out, and one was told of a dead shard. | Passed, as 0.4 did beside it | Untraced. Other work had that core too. |
| A shallow clone of 3.2 million files, with no worker | Passed, in 77 s of 90 | **Failed.** It had no answer in 90 s. | Probably the load. With a longer limit, the two then took 85 and 80 s side by side. |

Two that pass are about the indexer, which has gone. They now show only that a commit is found by its id.

### What earlier releases stored

The real programs made each cluster under load. After the upgrade came six kinds of clone, fetches by id, the ref log, undo, a backup and its restore, more load, and `fsck`.

| From | At | How | Result |
|---|---|---|---|
| 0.1 with a bucket; 0.2 after a crash | ba1db24c and 4aae2167 | | Whole. So was 0.1 at 53871cde*. |
| 0.3 after a crash | 4aae2167 | | Whole |
| 0.3, with one node late | 53871cde* | `resume` | Whole. **The script failed,** since `fsck` rightly warned of the absent node. |
| 0.4 after a crash | 53871cde* and 4aae2167 | The second upgrade was killed 14 times | Whole |
| 0.4 on six nodes, with a bucket | 4aae2167 | | Whole |
| 0.3 and 0.4, with LFS, statuses, tokens and a backup of their own | 4aae2167, and 0.3 at ba1db24c | The backup went into an empty cluster | **The script failed** for callers' names, which their backups lack. From 0.3 it also missed a quota's count. The real 0.4 fails both ways from 0.3. All else held. |

### Forty long games

`make differential` has 192, and last [ran whole](bugs/differential-test-remembers-the-first-git.md) at 7bda1541. We played 40 with seed 73, 21 of them with SHA-256: 22 random ones, 14 of listings and 4 of shallow clones, over all six configurations. 26 were at ba1db24c, and 14 at 53871cde*.

**They found that no SHA-256 trunk ever got a snapshot.** Its graph is stored under the zero id, which the pack's writer took for SHA-1, so the task failed every 5 s. Only the nodes' logs showed it. It was fixed in cc3b6f5a.

38 games passed. Two failed by faults of the test, which [have since been mended](runs-for-0.6.md#the-differential-test):

| Game | How it showed | Cause |
|---|---|---|
| `tiny-6/73290` | Coppice's twin said "bad object" | A tag of a file moved before Git went back for it. Git 2.39 and 2.56 fail in the same words with their own server. Only Coppice's partial clone had the file, and so followed the tag. |
| `tiny-6/73244` | Only Coppice's twin followed a tag of a tree | Coppice refuses that `--shallow-exclude` in version 0, so the test repeats it in version 2, but only in that twin. In version 0 Git misses the tag, with 0.4 too. |
