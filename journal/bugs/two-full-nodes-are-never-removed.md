# Two nodes with full disks could not be removed

**Who found it.** A model testing a8e4e960 from outside.

**How it showed.** With five replicas, two full nodes were removed. Their groups stayed at three serving voters of five, beside two spares.

**Cause.** The move of a member that must go needed all the others to serve, so each of the two waited for the other.

**Fix.** Such a move waits for no member that must go too. If the outgoing member does not serve, its move takes nothing from the group, so
those that stay need only have their votes. The plan always keeps one member that serves.

**Cost.** None. A member that serves still waits for a full one that has not been removed.

**Test.** `TestWhenAMoveMayBegin`.
