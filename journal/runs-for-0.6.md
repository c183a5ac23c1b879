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
