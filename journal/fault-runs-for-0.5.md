# The fault runs after the index went

The aim was for every configuration of `make faults` to pass. **It was missed.** Five passed, three failed, and the rest did not run.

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

Neither `disasters-six` nor `disasters-grace` has run since 275390c9, which stops doomed pushes from opening nearby lines. Each of their three causes was hidden by the one before, so there may be a fourth.
A mend also reads each lender's record in turn (`isDamaged`), which makes it as slow as the shards are.

`outages` has still not run since its fix. Approvals, rules and SHA-256 were in none of these runs.

## The last runs before these

| Configuration | At | Result |
|---|---|---|
| `nine`, `bucket`; `five-replicas`; `twenty-four` | c53e93bd; db42fdcb; 2f76263a | Failed, as [the earlier runs](fault-runs.md) tell |
| `cramped`; `six-machines`; `trust-disks` | a036f56a; 0d894fcc; db3f490b | Passed |
| `one-zone`; `lying-bucket` | ecf11373; 046808fb | Passed |
| `wear`; `usual-limits`; `disasters` | d954d192; a56cf13f; 72ca03ad | Passed |
