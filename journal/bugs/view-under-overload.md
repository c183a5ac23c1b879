# Under overload a push was not shown its own branch

**How it showed.** In [one run of 5.4 million pushes](../whole-target.md#thirty-minutes), once. That run's cause is not known, but a test that
delays two of a view's three replicas gives a read that lacks the branch.

**Cause.** After 2 s a read of the index made do with any one answer, and a push's advertisement makes do with what it has heard.

**Fix.** The read of a view waits for replicas that are alive, as an advertisement does for a shard that is only slow. It still gives up after
5 s, and at once on replicas that are down. The push is then at worst refused, and can be run again.

**Cost.** While the disks of two of a view's replicas hang, its pushes wait 5 s for their advertisement, and not 2 s.

**Test.** `TestAReadOfAViewWaitsForOwnersThatAreOnlySlow` in `internal/store/index`.

**Looked for again, and found.** At 4ed5797, six nodes shared six cores of a host whose load average was about 200, and took 484 pushes a second at most.
`coppice bench --users 2000 --fetches 0 --trunk 400 --force 0.3 --finish 0.2` then offered more, for 50 s at a time, among 10,000 branches.
Only a forced push or a deletion notices that it was not shown its branch. No tip was wrong. [That remainder is open](slow-shard-taken-for-down.md).

| Pushes offered a second | Acknowledged | Forced pushes and deletions | Of those, not shown their branch |
|---|---|---|---|
| 484, by 256 clients for 15 s | 7,268 | 1,186 | 0 |
| 968 | 10,978 | 4,853 | 4 |
| 968 | 7,728 | 3,725 | 34 |
| 1,452 | 506 | 404 | 12, and two pushes were not shown trunk |

The last column includes 5 s of warming up, and the others do not.
