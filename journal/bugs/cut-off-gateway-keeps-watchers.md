# A gateway that was cut off kept sending heartbeats

**How it showed.** Its stream of events looked like a quiet repository, so its consumers never moved to another node.

**Cause.** Heartbeats went by a timer, whether or not any shard answered.

**Fix.** Each event and heartbeat needs some shard to have answered lately, as [every read
does](revoked-reader-on-stale-node.md). Otherwise the stream ends with 503.

**Cost.** While every shard is down, streams end and must be resumed.

**Test.** `TestACutOffGatewayDoesNotKeepItsWatchers` in `test/operations`.

**Found by** the review of bd82da2.
