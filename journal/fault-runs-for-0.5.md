# The fault runs after the index went

The aim was for every configuration of `make faults` to pass. **It was missed,** in two series of runs. [The fault checker's page](../docs/faults.md#the-latest-runs) has the last result of each.

## The first series

**How they ran.** There were eight cores for an hour and a half, on a machine whose other cores had a load of up to 250. The nodes' disk images were in memory, so syncs were quicker than a disk's.
To cover more, light configurations ran two at a time, and builds shared their cores. That was a mistake: each is meant to have eight, and we cannot say how much of a missed limit was due to it.
A star marks a commit before it was rebased. No rule of the checker was changed.

| Configuration | Seed | At | Result |
|---|---|---|---|
| `three` | 1 | f764fac7 | Stopped in its 23rd fault, at 660 s, once [`fsck` had been traced](bugs/fsck-waits-for-the-table-of-commits.md). No limit had been missed. Removals took up to 56 s of 90. Not judged |
| `disasters-six` | 2 | d8f83c69* | **Failed** `mended` in its third disaster, by [doomed pushes](bugs/doomed-pushes-search-every-unlisted-ref.md). Not judged further |
| `disasters-grace` | 1 | d8f83c69* | Stopped in its third disaster, and counts as **failed**: one rescue took 314 s of 270 |
| `disasters-six` | 2 | 0ca3e95b* | **Failed** `mended` in its third disaster, by [the leases of slow readers](bugs/leases-keep-a-shard-slow.md), and so `recovery`. Not judged further |
| `fleet`, `rot`, `misleading` | 1 | 0ca3e95b* | Passed, in 298, 560 and 303 s |
| `cached` | 1 | eadb1e40* | Passed, in 133 s |
| `disasters-six` | 2 | eadb1e40* | Stopped in its third disaster, and counts as **failed**: a mend had run for 200 s. The leases had 256 swaps under way, where they had had 5,300. Doomed pushes were opening nearby lines |
| `disasters-grace` | 1 | eadb1e40* | **Failed** `mended` in its fifth disaster. 1,150 doomed pushes took 26 s on average, and about 2,000 more had no answer. We took no stacks. Not judged further |
| `three` | 1 | between f1864ffd and 275390c9, since the tree moved as it was built | **Failed** `recovery` in its 26th fault, by [a slow refill](bugs/wiped-node-misses-its-limit.md), and `backup`, as the last restore ran out of time, which is untraced. It had its cores to itself. No other rule broke in 537,961 operations. `fsck` took up to 35 s of 90, but the run did not reach the fault at which that had failed |
| `stories` | 1 | The same build | Passed, in 212 s |

Each of the disasters' three causes was hidden by the one before. Approvals, rules and SHA-256 were in none of these runs.

## The second series

There were eight cores for under two hours, and one full configuration takes 25 minutes of them. We chose to judge the safety of as many kinds of fault as we could.
So **two runs shared the cores nearly throughout,** with our builds and at times with other tests, and the host withheld up to 15%. The disks were in memory again.

A *light* run is not the configuration as it stands. It has the quarter of the load and the timeout of 90 s that `wear` has, by an edit that was not committed.
It says nothing of the time limits. No rule was changed, and no run was repeated on the same server. The seed is 1 unless it is given.

| Configuration | At | Operations | Result |
|---|---|---|---|
| `disasters-six`, seed 2 | ba1db24c | 251,332 | **Failed** `mended` at its third disaster. The second's rescue had taken 465 s. What was left unmended broke `recovery`, `saved` (21 times) and `backup` |
| `wear` | ba1db24c | 100,972 | Passed |
| `nine`, light | 45cb91cd* | 331,527 | Passed all 40 faults |
| `both-formats-disasters` | 5198fc77* | 49,079 | Passed |
| `one-zone` | 5198fc77* | 68,993 | Passed |
| `lying-bucket` | 5198fc77* | 187,116 | Passed |
| `five-replicas`, light | 5198fc77* | 411,310 | Passed all 40 faults. Two recoveries took 46 and 51 s, and one 33, which the full run's 30 s would not allow |
| `disasters-six`, seed 2 | 5198fc77* | 428,116 | **Failed** `mended` at its ninth disaster. What was left unmended broke `recovery`, `saved` (18 times) and `backup`. The refs that could not be read were recent, and those that `fsck` was seen to name had been severed by that recovery |
| `trust-disks`, light, in part | 4aae2167 | 24,345 | Passed `two-down` twice, `power-loss`, `blackout`, `majority`, `crash-loop`, `wipe-in-turn`, `cut-and-wipe`, `amnesia`, `starve` and `kill` |
| `bucket`, light, in part | 4aae2167 | 47,744 | Passed the bucket's four, `empty-disk`, `old-disk`, `blackout`, `amnesia`, `flipped-bits` and `stutter` |
| `outages` | 4aae2167 | 216,374 | Passed |
| `twenty-four` | 4aae2167 | 364,593 | **Failed** `minority` in its 16th fault, `mute`, with the cores to itself and full. The push that was to be refused was first posted 78 s into the fault, so the time went in the checker, where is untraced. But the muted node did take 45 s to refuse another, and the p99 of all writes was 125 s. No other rule broke |
| `disasters` | 4aae2167 | 35,324 | Passed, with the cores to itself |

`three`, `usual-limits`, `six-machines`, `disasters-grace` and `cramped` did not run. Nor was [the removal's p99](recovery-under-load.md) traced.

### The slow mend

We expected doomed pushes again. But stacks that were taken every 5 s showed one goroutine, listing seven records and then reading their lenders one by one.
That search took 65 s, where the check of every object took 15, and a mend that could not succeed made it twice.

| Change | What it gave |
|---|---|
| A mend ends once a check has found no lost pack (45cb91cd) | One search, and not two |
| A page's lenders are read together (5198fc77) | At most 2 reads for 50 lenders, and not 51 |
| Each page of a scan is twice the last (5198fc77) | Fewer trips under tiny limits. **With the usual limits it gains only a short first page** |

They were not timed one by one. Together, the second disaster's rescue fell from 465 s to 50, but the cores were also less busy.
**The third change eases the runs with tiny limits,** whose pages of seven were part of their load, as its second reader said. So 1cc16f51 stops them at 56, and of the disasters only `disasters` has run with that.

At the ninth disaster, the time went in checking 8,000 refs and 600 MiB several times over. Pushes were then still searching other refs (`holderSearch`), which may be what slowed those checks.

### The slow restore

In `three`, a restore ran out of its 90 s. We did not see that run, but watched others. With tiny limits a batch has three refs, so twelve are under way at once, and each waits for several trips.
A restore that is resumed, as the checker's always are, first asks twice about every batch. In the light run of `nine`, tries of 63, 126 and 254 s each ran out. Our few stacks showed nothing stuck.
So the rule can fail whenever a long run ends early in a restore. Larger tiny batches would only ease the test, and we changed nothing.

### A cluster that did not come up

`TestTheClusterIsNotHealthyUntilANodeWithAnOldDiskHasItsPacks` once ended in "dev did not come up", and its logs were lost. By reading, `coppice dev` made its repository with one call,
and ended if that was shed or met a change of leader. It now repeats the call (1c8ebffd). That this was the cause is not shown.

## The last runs with the index

| Configuration | At | Result |
|---|---|---|
| `nine`, `bucket`; `five-replicas`; `twenty-four` | c53e93bd; db42fdcb; 2f76263a | Failed, as [the earlier runs](fault-runs.md) tell |
| `cramped`; `six-machines`; `trust-disks` | a036f56a; 0d894fcc; db3f490b | Passed |
| `one-zone`; `lying-bucket` | ecf11373; 046808fb | Passed |
| `wear`; `usual-limits`; `disasters` | d954d192; a56cf13f; 72ca03ad | Passed |
