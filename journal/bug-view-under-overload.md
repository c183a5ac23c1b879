# Under overload a push was not shown its own branch

**How it showed.** In [one run of 5.4 million pushes](whole-target.md#thirty-minutes), once. That run's cause is not known, but a test that
delays two of a view's three replicas gives a read that lacks the branch.

**Cause.** After 2 s a read of the index made do with any one answer, and a push's advertisement makes do with what it has heard.

**Fix.** The read of a view waits for replicas that are alive, as an advertisement does for a shard that is only slow. It still gives up after
5 s, and at once on replicas that are down. The push is then at worst refused, and can be run again.

**Cost.** While the disks of two of a view's replicas hang, its pushes wait 5 s for their advertisement, and not 2 s.

**Test.** `TestAReadOfAViewWaitsForOwnersThatAreOnlySlow` in `internal/store/index`.
