# A mend during a backup passed for a force-push

**Found by** a model that tested two of the fixes together.

**How it showed.** While a backup ran, a mend from a clone salvaged a branch, and a history that had earlier been forced off it. The restored queue was told of a new force-push, for which it drops its changes.

**Cause.** A salvage moves a discard to a new pin, and the backup took each newly discarded pin for a force-push.

**Fix.** A new discard does not count if another pin with the same time has lost its own.

**Cost.** `read-former` also gives each pin's time.

**Test.** `TestAMendDuringABackupPassesForNoForcePush`.
