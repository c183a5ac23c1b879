# A cursor of events from before the restore of a backup was accepted, and updates were silently missed

**How it showed.** A consumer saw eight pushes, which a restore then undid. It resumed after 24 more, and got 16 of
them.

**Cause.** A cursor was a revision and a recovery epoch. A restore gives the revisions out again in the same epoch, and
Raft's terms too.

**Fix.** Each run of a member writes a random number in the same transaction as its first swaps, so no swap comes before
it. A cursor carries the number at its place, and the shard refuses one that differs. A multiplexer leaves a change of
number to the shard.

**Cost.** One more read in each poll of a watch, and about 13 more characters for each shard in a cursor. Cursors of the
old form are refused. The watch's messages have a new field.

**Test.** `TestACursorOutlastsAPowerCutAndIsRefusedAfterARestore` in `internal/store/refstore/shards/replica`.

**Found by** the review of bd82da2.
