# A refused rename of trunk widens its rules

**Found by** a model testing from outside.

**How it showed.** `rename-trunk` was refused for want of a check. The rule for `main` then bound the other branch too, and nothing had said so. 0.5 changes nothing.

**Cause.** `changeRepo` stores the wider rules before `checkNewTrunk` takes its first look.

**Fix.** The first look at trunk's checks now comes before any rule is changed. The test is `TestARenameThatIsRefusedLeavesTheRulesAsTheyWere`.
