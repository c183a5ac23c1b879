# Lagging node refuses a sound link

**Found by** a model testing 065f5527 from outside.

**How it showed.** A waking node answered a new token's link with 403.

**Cause.** A credential that the node's copy lacked was taken for a revoked one.

**Fix.** Tokens, passes and links share one function, which catches up before it refuses, or answers 503.

**Test.** `TestALinkIsRefusedOnlyByANodeThatHasCaughtUp`.

**Cost.** A shared call to the catalog group for each revoked link.
