# A node that never heard of a revocation cannot obey it (open)

**Found by** reading the threat model.

**How it showed.** A cut-off node serves its metrics to a revoked token. A recovery from such a node brings the token back, [until a node that knows returns](recovery-revives-a-token-for-good.md).

**Cause.** No node within reach knows of the revocation.

**Fix.** None. [Each option](../limits-of-credentials.md) shuts sound credentials out during an outage, or after it.

**Test.** `TestACutOffNodeServesARevokedReaderNoMetrics` and `TestARevocationOutlastsTheLossOfEveryNodeThatKnewOfIt`, which are expected to fail.
