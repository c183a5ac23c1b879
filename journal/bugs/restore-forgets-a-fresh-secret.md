# After a purge, a restore revived a change that a fresh secret had ended

**Found by** reading the fixes to restores.

**How it showed.** Only in a test. A minted token's change was backed up, the secret was replaced, and the repository was purged and restored. The change counted as sound.

**Cause.** With its parent's record gone, the change passed for another cluster's, whose tokens this cluster's keys cannot judge.

**Fix.** A change names its cluster, whose keys then always judge it. To have a fresh secret leave an epitaph for every token would push out those of real revocations.

**Cost.** One more field, which 065f5527 ignores. A change that it queued or saved lacks the field, and is judged as before.

**Test.** `TestARestoreAfterAPurgeKnowsThatAFreshSecretEndedAMintedToken`.
