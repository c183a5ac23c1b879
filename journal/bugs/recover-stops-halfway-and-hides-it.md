# `recover` stopped halfway, and hid what it had done

**Found by.** A model testing 065f5527 from outside.

**How it showed.** On six machines, `recover --keep n0` gave up one history of the catalog, and then failed on a shard that n0 was not in. It printed only that
error.

**Cause.** One node cannot speak for every group, and the command returned at the first failure.

**Fix.** `--keep` may be repeated, and must choose a history of every group before anything changes. The command goes on past a shard that fails, and prints
what it recovered.

**Test.** `TestARecoveryBeginsOnlyOnceEveryGroupsHistoryIsChosen`.
