# Two programs could reserve one node, and then stop two

**Found by.** A model testing 065f5527 from outside.

**How it showed.** Both were given n0. One restarted it, which ended both reservations, and was given n1. The other then stopped n0.

**Cause.** A reservation had no holder.

**Fix.** It names its credential, and any other is refused.

**Test.** `TestOfTwoOrchestratorsOnlyOneMayStopANode`.
