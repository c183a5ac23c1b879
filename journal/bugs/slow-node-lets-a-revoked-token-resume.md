# A slow node let a revoked token resume the catalog

**Found by** a test that failed now and then under load.

**How it showed.** A revoked token resumed two members, though one of them knew of the revocation.

**Cause.** The survey gave each node a second, and took silence for "knows nothing later". It also ignored a later copy that it had failed to fetch.
The examination of the group then gave the same node four seconds, and resumed it.

**Fix.** No member is resumed whose node was silent in the survey, and a failed copy fails the command. The surveys of `resume` and `recover`, and the question of what
each node has seen, wait as long as the examination does. Longer waits alone would only have made the fault rarer.

**Cost.** If a machine has vanished without refusing connections, either command may take 6 s longer.

**Test.** `TestNoMemberIsResumedBeforeItHasVouchedForTheToken`, `TestARevocationThatOnlyASlowNodeKnowsOutlastsARecovery`.
