# The checks of the first fixes for 0.6

Several models shared one machine of 32 cores, at loads of 100 to 240, so times mean little here.

## The scripts that show bugs

There were 292, of which 107 showed their bug in 0.5. All ran on the server of 42f556cd, 24 at a time, with a limit of 400 s in place of their own 900.

| | Passed | Still show their bug | Could not tell |
|---|---|---|---|
| The 107 | 100 | 7, all broken promises, and all in the known issues | |
| The 185 older ones | 183 | | 2, which outlasted that limit. One takes 11 minutes by design, and the other is bound by Git's own work, with 0.5 too. |

The one of 126 nodes ran by itself, and passed. It had failed on the busy machine. The one of a leader behind a narrow link passed here, and in only four of eight runs before, so it stays a known issue.

## Testing from outside

Three models tested the core, the clients and the operator's tools, and found 18 bugs, six of them losses. One kept a record of 41,881 acknowledged pushes under 336 faults, 185 of them power cuts that tore
unflushed writes. It broke none of the 20 promises that it judged. Ten of its 14 runs were of 0.5, and its checks were not shown to be able to fail.

Three more then tried to break the fixes, and found 13 bugs, two of them losses. Seven were caused by the fixes, as two of the first 18 had been. No one has yet tried to break the fixes of those 13,
nor the work on compaction, unreadable tables, slow leaders and name servers.

Their verdicts on changed tests are in the three entries named `second-reading-of-`. These changes came later, and have had no second reader:

- `TestEveryKindOfStateOutlastsEveryOperation/recover` has each user hear the notice of lost names before it checks.
- The last step of `mirror-takes-over-from-an-import.txtar` expects trunk to be held.
- The two mends of new tests below, and the marks that came off two tests of stalling leaders.

## Runs of the suite that failed

| Run | What failed | Cause |
|---|---|---|
| The end-to-end tests, on 16 cores | Nothing ended | [The first leases deadlocked](leases-on-cores.md). |
| The same, with a small share of the busy machine | `first-push-names-trunk`, `crowd` and `TestChecksOfCredentialsHoldForChangesMadeAtOnce` | We stopped the run, and lost their messages. The first had waited 1.2 s for a core, and its neighbours 2.8 s. All passed with a larger share. Starvation is inferred. |
| The same, with most of the machine | `TestEveryKindOfStateOutlastsEveryOperation/recover` | A listing now fails once after a recovery, on purpose. |
| The unit tests | Eleven tests of the catalog | One new test had a data race: it replaced a running agent's catalog. |
| The cache's tests, with the race detector | They hung | A new test's connection ignored the deadline by which Go's server ends a read. The mended test passed 300 times. |
| One run of `fetch`, and one of `api` | The removal of a temporary folder; a message that was cut off | Git 2.56's background maintenance did the like later, and is now off in tests. That these were the same is inferred. |

`make faults`, `make promises` and `make differential` were not run. The checkers of six-node clusters may take the new refusals for broken promises.

## After the work on speed

**CI refused d1a04064,** which had passed here: [the race detector crashed](bugs/race-detector-crashes-in-a-bubble.md). The two older scripts above that could not tell had since passed at their own limit.

Three models tested from outside, and found 15 bugs: 2 losses, 3 wrong answers, 2 holes and 8 broken promises. Four were caused by these changes. Nine are fixed, and the other six are in the known issues. No one has tried to break those nine fixes.
Three recorded runs, with 64 faults and 24,600 acknowledged updates, lost nothing. Two of them mixed in nodes of 0.5. Nor did about 90 power cuts that tore writes.

These were seen, and not reproduced or traced:

- In a split of three and three, two pushes' listings lacked a name that had just been fetched on the other side, through a node of 0.5. It has [since been traced](bugs/name-from-an-old-node-is-missed-across-a-cut.md).
- With no fault, one write by the API got a 503 just after a rule had changed.
- A stalled request at a node that offloads ends after 60 s, and not 30.
- The log's line for a refused request held a secret that had been put in the names of a ref and a user.

| Run of the suite | What failed | Cause |
|---|---|---|
| Without the race detector, at 82a87288 | Two tests of upgrades | Entries were encoded by a codec that the newer build extends. It is fixed. |
| The same | Seven packages did not build | We had emptied the build cache beneath it. |
| Every stage, at 9e9538a6 | `TestEveryThreadOfANodeHasTimerSlack/6` | The new case's threads were overridden by its lease on cores. |
| 200 runs of one test | `TestADiskPutsOffDeletingASideloadThatIsHeld`, 33 times | An older race, now fixed. |

A model that did not write them read the lines that were taken from existing tests. The purge's test of a bound went with that bound. The list of ways in gains offloading, whose taker passes the wrapper. The rest follow new signatures, or lose their marks.
The bounds on a unit's allocations fell from 10,500 and 14,000 to 8,000 and 10,500. Those on calls and packets did not move.
About twenty new tests, most of them of the work on speed, were never seen to fail. Nor was the second case of `TestAFullGatewayStillTellsAFetchWhatItsListingCouldNotKeep`.
`make faults`, `make promises` and `make differential` were again not run.

## A second reading of what was eased

A model that wrote none of these tests or fixes read them, and made the checks below.

### For 0.5, with no second reader then

| What was eased | Verdict |
|---|---|
| The promise check ignores a bare "Authentication failed" | **It was wrong before.** Git says that of a node that died after its challenge. A real refusal has the node's words, and a success where one was due still breaks the rule. |
| The cache's herd had 8 clones for 24, and its warm bound was looser | **Restored:** 24 clones, 20 warm ones, and a five-hundredth of the file. The files stay smaller, but still exceed a short recipe and what the network holds. |
| Simulated scenarios were repeated 6 times for 8 | **Restored.** No reason had been given. Only `make simulate` plays them, and we did not run it. |
| A test of damage starts over if it misses its state | **It was wrong before.** It starts over before it judges anything. A newcomer that was sent a whole copy can never stop part of the way. |
| A restore's script waits for the cluster's health | **It was wrong before.** Its pattern matched one group's health. What a dead shard does just after a restore is [a known issue](bugs/dead-shard-stops-a-large-owner.md). |
| The libraries' test turns off Git's repacking | As strict. It changes only the stock server, which is the oracle. The failure that led to it was never traced. |
| 3,000 names were written 100 at a time | That was ec247f55, and it was eased. The test has since gone with its table. Sets are merged 1,000 at a time in memory, but **no test of the contract makes so large a merge on real shards.** |
| Git 2.39's server is not compared | Right. Its `--deepen` differs from the recent Git's, which Coppice follows. 2.39 is still a client. |
| Without micromamba the differential test skips | **Mended** for `make differential`, which now fails. `make test` still skips it on such a machine. |
| A query of the owner tables may wait 24 s for 4 | **It stands, and the test was right.** [The longer limit was no fix](bugs/long-listing-passes-for-a-silent-shard.md). It applies only while the shard answers pings, and the known issues give the figure. To lower it on a busy machine would turn slow listings into failures, so we left it. |
| Four fault configurations ran with a lighter load | No test was changed. [The guide](../docs/faults.md) says which have run as they stand. |

### For 0.5, and already called eased by a reader

| What | Now |
|---|---|
| Allocations | 8,000 again for the plain unit, and 10,500 for the naming one. It is still the best of five windows. |
| The starved leader's marks; the excuse for twins; the rolling upgrade between real releases | The marks and the excuse are gone, and the upgrade from the real 0.5 is tested. |
| A purge's 16 seeds | **Restored** to 40. Seed 18 then found [a bug](bugs/purge-loses-a-race-for-a-copy.md), which is fixed. |
| The fork model's long cases | **Restored:** any member may crash, which is safe in 1,842,073 states. Three elections with three entries ran out of 7 GB, so that stays at two. No target of `make` runs these cases: set `COPPICE_LONG=1`. |
| `rules.txtar` and the order of its log | It stands. That log is only what running nodes remember, and no order is promised. Nothing checks that a line appears once. |
| `landing-bomb.txtar`; eight scripts to a cluster; a scan's tiny pages; the differential test's excuses | They stand, and we agree with [the earlier readers](second-reading-0.5.md). |
| A push's 12 calls and 130 packets; the gate's 6 s and 5 s; `trunk-shard-down.txtar`; the two hot-spot tests; the table of leaders; the deleted tests of listings | **They stand, and the old tests were not wrong.** Each follows a cost or a bug of 0.5's design. We did not try to restore them. |

### For 0.6

| Change | Verdict |
|---|---|
| The race detector's overlay | As strict. Such a timer runs under its thread's context, as outside a bubble, and the product is built without it. The script fails if Go's source changes. |
| D107 in the list of promises | **Restored.** It had been narrowed to nine nodes, though that list keeps a promise whose guide is weakened. It now says where the promise is not kept. |
| The mark that came off `TestMatrixOfStallingLeaders` | Stricter. The mark on `TestMatrixOfSlowLeaders` is as in 0.5. It passes any run that has a slow landing, **whatever else that run breaks.** |
| `hearOfLostNames` | Rightly changed. It allows each user one failure, in the notice's words, and requires one. Every later check is as it was. |
| The last step of `mirror-takes-over-from-an-import.txtar` | Stricter. It still lets nothing in, and now requires that trunk be named as held, and the exit status that goes with that. |

From 9e9538a6 on:

| Change | Verdict |
|---|---|
| `.ci/run`, the summary of `make test`, the test of timer slack, and new signatures in several packages | No assertion changed. |
| The bounds of `calls_test.go`, `charset_test.go` and HAProxy's SSH; new cases in `holders_test.go` and `upkeep_test.go` | Stricter |
| Three marked tests of rows, and one of a credential's names | Three became stricter plain tests, and a narrower mark keeps what is left. That of five replicas went with the layout that it had, which is no longer made. |
| The fault checker's walk of a pack, its loop devices and its collector | As strict. The walk only saves asking of each commit. |
| `%(trailers)` in a remote archive | Rightly changed. It is now served, and compared with Git's. `%(trailers:only)` took its place among the refusals. |
| Fourteen scripts of `test/bugs` | Each bug's entry names tests in its place. **What is left of the push of millions of commits, and of an import after a named mirror, has no marked test.** |
| The fault checker's `gentle` accepts a push that is refused as late | Rightly changed. The record must show the 2 s and the write that overtook it, and seven doctored cases fail. |
| Two tests of the ref log remove a deletion's tombstone | Rightly changed. Their slow creation would now be refused, so they play a deletion by 0.5. Their assertions are the same. |
| The batches of `overload_test.go`; `fetch`'s reclaiming of pins; the leader's weighing of names | As strict |
| The tests of the page cache, of short disks and of a member's memory | As strict. Their steps moved into helpers, and they gained cases. |
| The fault checker lets the forced trunk be deleted before it gives that up | Rightly changed. It follows the refusal's own advice, and only for a ref that it was giving up. |

That reading ends at bba1b67d.

## The differential test

Both [faults of the test](last-checks-for-0.5.md#forty-long-games) still showed, in the same two games. Each now has a short transcript, which failed before its mend.

- **`refused-in-version-0.txt`.** Coppice's twin now fetches first. If version 0 is rightly refused, both twins take version 2. Nothing is excused.
- **`moved-tag-of-a-file.txt`.** This is a new excuse. It needs a raced fetch into a partial clone, and a dropped tag of a file or a tree, and the proxy must have seen that Git never asked for that tag.

With seed 73, `tiny-6/73200`, `73244` and `73290` then passed, on the server of 5e479107, and the new excuse was used once. So did two shallow games and a listing game. `make differential` has still not run whole.

## The promise check

It gained eight rules, 31 doctored records that they reject, and disks that drop what was not synced. The rules are for content, object formats, purges, revised changes, approvals, an owner of 300 refs, a push's named refs and the cache.
A cache goes by its node's name in the record, so the older rules judge it too. No rule had to be changed for 0.6's refusals.

Our first disks mounted each image again on a new loop device, as `test/faults` then did. One file system then went corrupt, which voided a run. Another process had copied the table of mounts, so the old one
lived on. That it wrote to the image is inferred. Each cut now mounts a copy.

| At | Nodes | Seed | Acknowledged writes | Result |
|---|---|---|---|---|
| 5c7ce86a | 3, with 14 kinds of fault, and only the older rules | 1 | 5,724 | All 44 held |
| 5e479107 | 6, with `--machines --tiny --disks` and 13 kinds | 2 | 4,729 | 51 of 52 held. `minority` had nothing to judge, since no fault that it needs was drawn in time. |
| a5936b1a | 3, with `--disks` and 13 kinds | 5 | 5,445 | All 52 held |

No run played every fault, and none had the later fixes of disks and clocks.

## After the other broken promises

### Testing from outside

Five models tested from outside, and found 32 bugs. Three had an hour each, on the core, the clients and the operator's tools, and two had half an hour each on the fixes.

| | Found | Brought in by a fix for 0.6 | Fixed | Narrowed or open |
|---|---|---|---|---|
| Losses | 4 | 0 | 3 | A later snapshot, if 0.5 wrote it or still runs |
| Wrong answers | 9 | 1 | 6 | A fast clock's stamps in the log; counted pages; the fix of a dropped version |
| Holes | 5 | 1 | 4 | A fast clock prolongs tokens and history |
| Crashes | 1 | 0 | 1 | |
| Other broken promises | 13 | 8 | 9 | [Three](bugs/finds-of-the-last-tester-of-fixes.md), and a flood past 256 logins |

Those who fixed them found three more: a failed sync could destroy a database, a purge raced a worker, and [the caches went stale](bugs/caches-go-stale-on-a-filling-disk.md). All three are fixed.

**No tester has tried** the fixes of the cache, the proxies, large pushes and mirrors; the openings of terms; the census and repair; the rest after long listings; the second fixes of clocks, statuses and pages; or failed syncs.
The second fix of pages brought back a narrow wrong answer, which the first had refused along with much else.

### Failed runs

- CI refused the work on speed, since its disk had [too little room](bugs/caches-go-stale-on-a-filling-disk.md).
- `TestTheCostOfAPushAndItsFetchesDoesNotRise` failed twice at a load of over 200: once by three calls to the cache where two are allowed, and once by allocations. It runs alone in the suite. Neither was traced.
- `test/github` failed once in `webhooks_test.go`, while files were being deleted from the build cache. It passed on the merged code.
- A test of offloading was merged while it failed, by a slip in its set-up, and mended three minutes later.
- Four of six runs of `scripts/bench overload` and `bystander` were lost, since the two took the same ports.

### Changed tests with no second reader

[The second reading](#for-06) ends at `bba1b67d`, and leaves out the reader's own changes. After it, `TestAPageOfRefsThatIsAskedForByNumberSkipsNoneOrIsRefused` gave way to `github_ref_pages_test.go`,
a test of rations was renamed, and the clock's fixtures gained roles. In the fault checker, `gentle` now accepts a late refusal if the record shows what overtook it, and a severed trunk may be deleted; we have no verdict on those.
About 25 new tests were never seen to fail, and most new tests of the queue and the disks had no repeated run under the race detector.
