# The fault runs for 0.6

The aim was for every configuration of `make faults` to pass as it stands. **It was missed.** [The fault checker's page](../docs/faults.md#the-latest-runs) has the last result of each.

**How they ran.** There were twelve cores for under two hours: eight for a configuration with the full load, and **four for a light one**, where the guide says eight. The host's other
cores had a load of 200 to 380, and it withheld up to 6%. The disks were in memory. No load, limit or seed was changed. A star marks a commit before it was rebased.

| Configuration | At | Cores | Seconds | Operations | Result |
|---|---|---|---|---|---|
| `usual-limits` | e83aa40b | 8 | 754 | 470,440 | Passed |
| `cramped` | e83aa40b | 4, half the time beside `rot` | 476 | 82,578 | Passed |
| `rot` | e83aa40b | 4, beside another | 560 | | Passed |
| `six-machines` | 77ce5e5b* | 8 | 589 | 360,821 | **Void** at its 28th fault, by [a fault of the rig](#the-checker). It broke `alive` and `recovery`, and no other rule |
| `disasters-six`, seed 2 | e83aa40b | 4, a third of the time beside `rot` | 1,133 | | **Failed** `mended` in its fifth fault, by [doomed pushes](bugs/doomed-pushes-search-every-unlisted-ref.md). The rig's fault then ended it, unjudged |
| `disasters-grace` | 58bed4c9* | 4 | 630 | | Stopped in its third fault, and counts as **failed**: a mend had run for 230 s, beside the same pushes |
| `nine` | 77ce5e5b* | 8 | 1,671 | 1,008,354 | **Failed** `recovery` in its 34th fault of 40, by [a slow pass of repair](bugs/repair-asks-for-one-page-at-a-time.md). Twice it broke `gentle`, [which was wrong](#the-checker). All was read back |
| `disasters-grace` | 16c61130 | 4 | 575 | | Passed. Its mends took up to 33 s |
| `bucket` | 0d16159d* | 8 | 76 | | Stopped before its cluster began, while SeaweedFS was being built |
| `bucket` | 0d16159d* | 8 | 1,328 | 641,605 | **Failed** `recovery` in its 26th fault, as [new members read every line from the bucket](bugs/new-members-read-every-line-from-the-bucket.md). No other rule broke, and all was read back |
| `disasters-six`, seed 2 | 99eb8c9c* | 4 | 1,019 | | **Failed** `mended` in its fifth fault, and so [`saved`](#saved-after-a-mend-that-ran-out-of-time). We stopped it in its last backup, unjudged |
| `disasters-six`, seed 2 | 0d16159d* | 4 | 43 | | Stopped, since it had been started with the wrong build |
| `cached` | 0d16159d* | 4 | 118 | | Passed |
| `disasters-six`, seed 2 | 5b8e12e8* | 4 | 366 | | Stopped in its second fault, and counts as **failed**. The recovery had severed a forced trunk, and [the checker could not give that up](#the-checker) |
| `both-formats` | 5b8e12e8* | 4 | 193 | | Passed |
| `three` | 5b8e12e8* | 8 | 1,443 | 796,178 | **Failed** `recovery` in its 38th fault, as [two wiped members were still building their tables](bugs/wiped-node-misses-its-limit.md), and `backup`, as [the last restore ran out of time](fault-runs-for-0.5.md#the-slow-restore). All was read back |
| `disasters-six`, seed 2 | 5b8e12e8*, and the checker of 7d2e6067 | 4 | 892 | | Stopped in its fifth fault, and counts as **failed**. A mend now ended, in 98 s, but the `fsck`, the deletions and the second mend had taken the rescue past 370 s. No trunk was severed |
| `one-zone` | The same | 8 | 59 | | Passed |
| `lying-bucket`; `stories` | The same | 8 | 202; 122 | | Passed |
| `fleet` | The same | 4 | 238 | | Passed |
| `disasters` | The same | 8 | 226 | | Passed |
| `both-formats-disasters` | The same | 4 | 281 | | Passed |

## `saved`, after a mend that ran out of time

For 0.5, `disasters-six` broke `saved` about twenty times in two runs, and a slow mend was blamed without proof. This time we finished the mend by hand while the checker read back. With no other load it took 20 s.
`fsck` then found no lost pack, and named 26 refs that rested on commits of trunk which `recover --accept-loss` had undone. **The 26 refs that the checker could not read were exactly those.**
The guide has the operator delete such refs and push them again, and the checker does so only once a mend has ended. So that is the accepted loss, and no further one.

`saved` had also broken once each in `nine` and `bucket`, on the design with the index. Neither did now, after 142,230 and 97,560 pushes, and a mirror that read from the bucket for 212 s.
That is one run of each. Their causes were never found.

## The checker

| Change | Why |
|---|---|
| A disk whose power returns is copied, if the dead one is still in use | Another process had copied the table of mounts. `mount -o loop` then found the dead file system, and its node could not start. We first took a new loop device, but the dead one can still write to the image |
| To give up the forced trunk, it first allows its deletion | Trunk's policy refused that, and named the command. No test or run has taken this path yet |
| `gentle` accepts a push that is refused as late, if it took 2 s and the record has what overtook it | 0.6 makes that refusal on purpose. In both cases in `nine` the ref was deleted during the wait. Any other such refusal still breaks the rule |
| A pack's extra commits are found by one walk, and the long runs collect less often | Those took a sixth and a quarter of the checker's time, on the nodes' cores |

## Waits on full cores

With tiny limits the load nearly fills eight cores. In `nine` the typical write waited 0.8 s and one in a hundred 7 s, against 0.08 and 4 s in `usual-limits`. Almost no request was shed.
So each call of repair, of a mend or of `fsck` waits about 0.1 s, and a second after a disaster. **The limits of `nine` and of the mends went in long chains of such calls, made one at a time.** Tiny pages make those chains longer.
We left the pages as they are, and put calls side by side. To shed clients while a recovery lags has not been tried.

### A start after a blackout

[Its script](../test/bugs/blackout-under-load-leaves-nodes-unready.sh) had its clients on the nodes' four cores. Up to 31 of the 40 pages of the census that were under way waited for the lock of the tables,
where each replayed the latest writes. The rest waited for the network. An earlier try had ended only the first wait, and gained nothing.

Pages that wait together now share one step, and a node of a cluster with one shard has 32 pages under way, and not 8. A copy of the script that took stacks was ready in 41 s before, and 25 s after.
**The script itself then still failed its 30 s,** so the bug is open. Those are single runs, and the two changes were not timed apart.

## An hour's memory

`faultcheck run --nodes 6 --seed 4 --grace 5s --timeout 90s --rate 15 --stock 1` ran at e83aa40b on the busy cores, with pauses and faults of the network, so that no node restarted. No wait ran out. We stopped it after an hour, unjudged.

| Minute | Live heap after a collection, MiB | Resident, MiB |
|---|---|---|
| 5 | 55 to 100 | 297 to 442 |
| 17 | 89 to 148 | 410 to 714 |
| 30 | 101 to 149 | 494 to 793 |
| 42 | 124 to 328 | 599 to 1,410 |
| 60 | 150 to 203 | 1,018 to 1,404 |

So nearly all of the rise is [the collector's room](collector.md), which may grow to 1,280 MiB beside the caches. The live heap grew by about 60 MiB in the last 43 minutes, as did the repository.
A profile has one sample in 4 MiB, which is too coarse to say that none of that is a leak.
