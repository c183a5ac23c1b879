# A removed rule still refuses at a healing node

**Found by** a model testing from outside. Release 0.5 has it too.

**How it showed.** A push waited at a node that was cut off. As the cut healed, it was refused by a rule whose removal had been acknowledged 5 s before, and its author was told to rewrite the commit.

**Cause.** The refusal comes from the node's old copy of the catalog, and `rejudge` looks only for stricter rules. The API did catch up, but then answered 503 whatever had changed, even if a new rule had rightly refused.

**Fix.** After any refusal by a rule, the gateway catches up, and judges those refs again if the repository has changed. If it has read part of a large pack, and a rule has gone, it says to try again.

**Cost.** Such a refusal waits for one shared call to the catalog group, and for that call's timeout while the group is down. The first judgement stays in the log of violations.

**Test.** `TestNoPushIsRefusedByARuleThatHasBeenLifted` and `TestARuleThatIsNewToANodeRefusesInItsOwnWords`.
