# While a shard was down, no garbage was given up early

**Who found it.** A model that read the fixes to 065f5527. It was reproduced in a test.

**How it showed.** A disk that was full of one credential's dropped history stayed full.

**Cause.** To tell garbage from live data takes a scan of every shard. If that failed, nothing was forfeited.

**Fix.** After two minutes the choice is made without that shard. Its packs, and shared lines that it may borrow, count as room. So no more goes than would
have to even if they were all garbage. To count them as live would free more, but light users would pay for a heavy one whose garbage is out of reach.

The heaviest account's own shared lines do not spare it, since it must pay whether they are live or garbage.

**What remains.** A disk stays full if the other packs take a third of the room that known live data leaves, until the grace period frees the rest. Only the absent shard
can say whose they are. A forfeit is for good and a full disk is not, so we wait. The heaviest account is the heaviest of those that can be seen.

**Tests.** `TestAFullDiskGetsRoomWhileAShardStaysDownButNotForABriefOutage`, `TestNoOnePaysForGarbageThatAShardsOutageKeeps` and
`TestAFullDiskGetsRoomThoughAShardThatIsDownMayNameMuchOfIt`. `TestAFullDiskGetsRoomThoughNoShardThatAnswersNamesHalfOfIt` shows what remains, and is expected to fail.
