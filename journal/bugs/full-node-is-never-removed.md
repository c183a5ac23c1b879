# A node with a full disk could not be removed

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** Its members had stepped out for want of room, and `coppice node remove` never moved them.

**Cause.** A move needed every planned member to serve, the outgoing one too, unless its node was dead.

**Fix.** A member that may not stay needs only the others to serve. No member is moved to a node that says it has no room.

**Cost.** None. A successor that fills up after it was chosen still waits for room, or for its own removal.

**Test.** `TestWhenAMoveMayBegin`.
