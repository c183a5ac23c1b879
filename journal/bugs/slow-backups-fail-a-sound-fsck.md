# Slow backups made `fsck` fail a sound repository

**Found by** a model testing the fixes to memory from outside. Charging an administrator's routes for memory caused it.

**How it showed.** While 40 backups went to a slow place, `fsck` on a node of 4 GiB waited 20 s, and said that the repository had failed the check.

**Cause.** The backups had most of the node's allowance. The check could not pay for its caches, and that became its verdict.

**Fix.** The check waits for memory as it does for its turn. It has none meanwhile, so nothing waits for it but other checks.
To keep room for it would have cut the steps that such a node runs at once from 46 to 34, and failed backups instead.

**Test.** `TestACheckWaitsForMemoryThatBackupsHave`.

**Cost.** A check may show no progress until enough backups have ended.

**Later.** The steps still took the reserve, so a large push could be refused beside them. Now only two at a time may, and the others wait, and are repeated for
twelve minutes. `TestAnAdministratorsSlowTransfersLeaveTheReserveToOthers` shows that. A node of 4 GiB runs 30 steps at once, by calculation.
