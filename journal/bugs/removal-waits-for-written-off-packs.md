# After a mend, a removal waited for the packs that had been written off

- **Found by** reading the code behind [a similar bug](lost-undo-holds-up-the-cluster.md).
- **How it showed.** After a mend from a clone, a node that the lost packs had been on could not leave until the grace period ended. On four processes it was still there after 60 s, and now leaves in 15 s.
- **Cause.** `mend` [hides the gaps that nothing needs](salvage-leaves-cluster-degraded.md), and repair no longer moves their packs. A removal still waited for them to move.
- **Fix.** It passes over them, once a scan of every shard shows that no ref rests on them, nor any pin from which one can be restored.
  Without the scan it could forget the last copy of what a slow writer borrowed just as it was hidden.
- **Cost.** That scan, for a node that has such packs. It fences no writer. A push that is still under way, and rests on a pack of which no copy is within reach, gets a ref that needs a mend, as it
  did before. The removal no longer waits for that.
- **Test.** `TestARemovalWaitsForAHiddenGapOnlyWhileARefRestsOnIt`.
