# A second reading of 0.6's forks and merge queue

A model that wrote none of these changes read each test that they edited, up to e482f6e4, and tried that program from outside. It read the tests, and did not run them.

## Is each test as strict as before?

| Test | Verdict |
|---|---|
| `TestOnlyTheChangeTravels` | Yes. Both counts are still exact, and each rises by the one new epitaph. |
| `TestOnlyAnOperatorGivesUpWhatADeadNodeMayHaveOfAResumedShard` | Yes. It has moved, and keeps its four rows. But its new row, "it is only silent", cannot tell the missing node from any other, and so asserts [a false alarm](bugs/old-resume-makes-every-stop-an-alarm.md). |
| `TestThePushesThatAResumeLostComeBackWithTheirNode` | Stricter. It runs the guide's own commands, and reads back a file in Git LFS. It still checks every tip, and fetches every branch. |
| `TestAMemberThatWasMissingFromASoundResumeKeepsItsDisk…` | Yes. Each call has a fresh `Doubts`, so it asks what it asked before, and does not test what that remembers. |
| `TestAChangeThatAnEarlierReleaseQueuedCanBeReplaced` | Stricter. It has moved, needs no migration, and also checks the reason. |
| `TestACommitIsNamedByItsHeaderAndItsTrailers` | Yes. One row now wants both trailers, exactly. |
| `TestACheckHasItsWholeTime…` and `TestATimeOutDropsThatChangeAlone` | Yes. Rounds now run through the wait, since an outage no longer counts. The last time and every outcome are the same. |
| `TestAChangeThatTimedOutIsTestedAsANewCommit` | Yes, in the same way. |
| `TestADeletionIsNotLostThoughItsFileWasRenamedAfterASquash` | Stricter. It replaces a test that asserted the bug, and has a second edit. |
| `TestAStoredCommitWithARetiredSignature…` | Yes. Its commit now has the change's edit. The old input is a forgery, and has a test of its own. |
| `beneath_test.go`, `maintain/world_test.go` and `test/layers` | Yes. They only follow new fields and a renamed function. |
| `fleets` in `test/operations` | **No.** Its push now has `-o coppice.fast-forward`, so it no longer shows that a fleet's push from before the upgrade still lands. That is a change of behaviour, made on purpose. |
| `TestADeadShardStopsOnlyItsOwnRefs`, one more outage in `rows_test.go`, and three scripts that now have nine nodes | **No.** They leave out two sets of shards, or the user names that a dead set now stops. `TestAListingThatSucceedsHasEveryAcknowledgedRefAndName` asserts what is left. The partition's test gains two sets, and loses its mark. |
| `test/faults` and `test/promises` | Yes. No code has changed. `outages` already had nine nodes. |

## Are the promises as strong?

No, two are narrower.

- With a shard down, other shards' branches now go on only among nine nodes or more, and only if no rule needs trunk. Each buys a right answer, and the changelog has both.
  D107 in `test/promises/list.md` keeps the old words, so six to eight nodes break it.
- D32 now needs `-o coppice.fast-forward` for a shared credential's fast-forward. It is safer, and a fleet that relied on the old words must change.

## What held

Each was one run of one to three minutes, under a light load.

| Run | Result |
|---|---|
| From 0.5 and back, node by node, on three and six nodes, with kills, pauses and crashes of all nodes, through caches of both releases | 7,300 acknowledged pushes and 130,000 reads agreed with the ref log. |
| The same with `coppice bench --audit`, on six nodes, and on three that grew to nine | No wrong answer |
| A checked queue with revisions, withdrawals and own approvals, through three rolling changes of release, on three and six nodes | Of 405 changes, just the last approved versions landed, once each. |
| Some forty commands of each release, against nodes of the other | None failed. |
| Backups by each release, restored by the other, with LFS, SHA-256, statuses and a ref log | All were whole. |
| A fork that 0.5 made, ended by `recover --keep` among four mixtures of releases | Every push of the kept side was served. |
| Six pauses of HAProxy with `abortonclose`, and twelve of a node behind a cache | No abandoned write took effect. |
| Crashes, wipes and old disks on 0.6, and sound resumes among both releases | `status` named no disk as set aside. |

## What broke

- [A paused cache forwards abandoned writes.](bugs/paused-cache-forwards-abandoned-writes.md)
- [The first commit of a replaced version lands.](bugs/first-commit-of-a-replaced-version-lands.md)
- [A recovery gives a narrowed key its old rights back.](bugs/recovery-revives-a-narrowed-key.md)
- [An author approves a commit that she has queued as a tip.](bugs/own-approval-counts-after-a-withdrawal.md)
- [After one resume, every stopped node raises an alarm.](bugs/old-resume-makes-every-stop-an-alarm.md) Only this one is new in 0.6.

## Not tried

The gate of an upgrade and standby copies were only read. No shard was taken down among both releases, and no request was cancelled in HTTP/2.
Pushes that were abandoned on a shared SSH connection did no harm, but nor did they under 0.5, so that script shows little.
With a node paused or cut off, a resume took 23 to 42 s to serve, and 25 to 29 s under 0.5.
