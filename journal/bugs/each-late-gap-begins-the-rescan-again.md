# Each late gap begins the rescan again

- **Found by** the fault configuration `nine`, at 14526aba.
- **How it shows.** 30 s after `resize-crash`, `status` still says that the index is being rebuilt, which breaks `recovery`. The rebuild ended 7 s later.
- **Cause.** Each shard began its rescan three to four times in 20 s, and the last one took 14 to 19 s. After the blackout just before, one rescan of 5 to 7 s
  was enough, and the cluster was healthy in 13 s. Any gap needs a whole rescan that begins after it. We infer that the nodes opened theirs one by one,
  as each finished comparing its partitions.
- **Wrong guess.** That the lost progress is to blame. A whole scan must follow the last gap, so what counts is how soon that scan is asked for.
- **The delay.** A node waited for the turns of all that joined before it, though they had no gap to close. The eleventh of twelve, n15, waits 8.5 s.
  It was ready at 16:32:07.9, and the last rescans began at 16:32:16.6. The logs did not record gaps, so this match is all the evidence.
- **Fix, in part.** A node counts the other open gaps, and waits for no more turns than that. A lone gap waits 0.5 s. If some node does not answer,
  it waits as before, as do the nodes after the 32nd. That costs one call to every node for each gap. It would gain up to 8 s in that run, which was 7 s late.
- **Also seen, by reading.** `status` can say healthy after a gap is closed and before a shard's indexer has read the request for the rescan, or just after
  a change of leader. Readers do not rely on `status`: they await the indexer.
- **Not tried.** To hold the rescan back until every node has compared would spare the first ones, but one slow node would then hold up every reader.
  To let a rescan under way count for a later gap needs proof that the loss came before it began, which a gap does not record.
- **Cost.** Time only. A request that needs a miss proved waits, or is told to try again.
- **How it ended.** Gaps and rescans are gone. Each member keeps [its own table](../tables.md), and replays only what it missed.
- **Test.** `TestAMemberWithOldTablesTakesInOnlyWhatItMissed`.
