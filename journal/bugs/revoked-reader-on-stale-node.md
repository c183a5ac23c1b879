# A node that was paused, cut off or restarted served a revoked token

**How it showed.** On waking, a node listed and sent a commit that was pushed after the revocation. A node that was cut off served
trunk by id without end.

**Cause.** The catalog was compared with the shards' policy watermark only before the request had read anything. And a request
that is served from caches asks no shard.

**Fix.** The comparison is made again before each part of an answer leaves, in Git, the API and the stream of events. A read also
needs some shard to have answered the node within 5 s, and a busy node asks ahead of time.

**Cost.** A node that reaches no shard serves no reads, where it once served some from its caches. A node asks a shard every 2.5 s
while it is busy, by a new call, and the first push or fetch on an idle node waits for that. For 5 s a node that is cut off can still serve
what it has cached.

**Test.** `TestAWakingNodeShowsARevokedReaderNothingNewer` and `TestACutOffNodeServesARevokedReaderNoPack` in `test/operations`.

**Found by** the review of bd82da2.
