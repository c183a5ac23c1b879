# A branch's owner answered a fetch for a gateway that had missed a revocation

**How it showed.** A gateway whose catalog was older than the shards' policy watermark served a commit that was pushed
later, by its id, without asking any shard.

**Cause.** The owner read the shard, so only the owner heard the watermark. A forwarded listing was declined in that
case, and a forwarded fetch was not.

**Fix.** A forwarded fetch carries the gateway's revision too, and is declined by the same rule.

**Cost.** The request has a new field.

**Test.** `TestAnOwnerAnswersNoFetchForAGatewayThatMayHaveMissedARevocation` in `internal/server/gateway`.
