# Forfeited shared lines kept disks full for minutes

- **Found by** the fault checker's `cramped`, which still broke `recovery` after [restores got a margin](restore-leaves-disks-nearly-full.md).
- **How it showed.** All ripe garbage had been forfeited, and yet every disk refused large pushes for over 90 s.
- **Cause.** A trace showed that three quarters of that garbage was in shared lines, which go through the fence. An early retirement waited 20 s, and then 30 s in each of up to four rounds,
  as that wait follows the grace period. What was forfeited meanwhile waited for the next retirement.
- **Fix.** Such a round waits a second, and the first begins once the private lines have gone. Turns hurry as soon as a disk counts as nearly full.
- **Cost.** While garbage goes early, more pushes that borrow a line must build twice.
- **Test.** `TestAFullDiskIsRidOfARipeStackWithinAMinute`.
- **What remains.** The next run of `cramped`, on shared cores, broke `recovery` in the same way at 511 s. [A later trace](../fault-runs.md#the-runs-from-0d894fcc-on) found orphans, and too much live data.
