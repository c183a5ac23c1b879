# A deposed controller marked the majority dead

**How it showed.** The catalog's leader was cut off from two zones, and marked them dead. A push was then saved in one zone.

**Cause.** A member told only of a new leader, never of having none. Any node could commit the controller's edits, through a relay.

**Fix.** The controller's edits commit only on its own node, in its own term. A member tells when it has no leader. No mark weakens a write.

**Cost.** None in format or protocol.

**Test.** `TestADeposedControllerChangesNothing` and `TestAControllerStopsWithoutHearingOfASuccessor` in `internal/cluster/catalog`.

**Found by** a model testing 065f5527 from outside.
