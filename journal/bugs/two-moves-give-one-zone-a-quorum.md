# Two moves at once could give one zone a quorum

**Who found it.** A model that reviewed the rules on zones.

**How it showed.** It was only reasoned. With five replicas in three zones, both members of one zone are marked dead, and are replaced within it.

**Cause.** The controller replaced a dead member without waiting for the last move, and a group removes no voter until every successor votes. That
zone then had four voters of seven.

**Fix.** A move waits for the earlier ones, if any order of promotions would give a minority of the zones a quorum. One move alone cannot do that.

**Cost.** The second of two such members is replaced only once the first has been.

**Test.** `TestWhenAMoveMayBegin`.
