# While a zone was dead, no removal in another zone ended

**Found by.** A model testing the fixes to zones from outside.

**How it showed.** A running node was removed, and kept its members, though its own zone had a spare.

**Cause.** A move waited for all the other members to serve. Since a dead zone's member now stays in the plan, they never did.

**Fix.** It no longer waits for a member that is marked dead. That decides only when a move begins. Whether it is safe still counts every voter.

**Test.** `TestARemovalDoesNotWaitForADeadZone`.
