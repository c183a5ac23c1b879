# The changes of a stolen secret's token outlived that secret

**Found by** a model testing the fixes to the operator's tools from outside.

**How it showed.** After a start with a fresh secret, the old first token got 401, but its waiting change landed.

**Cause.** Every secret's first token proves the same record, so the change saw nothing end.

**Fix.** Before it makes new keys, a node with a fresh secret notes the time in that record, and in any rescue's. A change that was queued earlier is dropped.
To make the record a new issue would have ended a `recover` or `resume` that the new token had begun.

**Test.** `TestAFreshSecretEndsWhatTheFormerOnesTokenBegan`.

**Cost.** One field, which 065f5527 ignores.
