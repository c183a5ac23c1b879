# Each late gap begins the rescan again

- **Found by** the fault configuration `nine`, at 14526aba. **Open.**
- **How it shows.** 30 s after `resize-crash`, `status` still says that the index is being rebuilt, which breaks `recovery`. The rebuild ended 7 s later.
- **Cause.** Each shard began its rescan three to four times in 20 s, and the last one took 14 to 19 s. After the blackout just before, one rescan of 5 to 7 s
  was enough, and the cluster was healthy in 13 s. Any gap needs a whole rescan that begins after it. We infer that the nodes opened theirs one by one,
  as each finished comparing its partitions.
- **Not tried.** To hold the rescan back until every node has compared would spare the first ones, but one slow node would then hold up every reader.
  To let a rescan under way count for a later gap needs proof that the loss came before it began, which a gap does not record.
- **Cost.** Time only. A request that needs a miss proved waits, or is told to try again.
- **Test.** `make faults ONLY=nine`. A shard's leader logs when a rescan begins and ends.
