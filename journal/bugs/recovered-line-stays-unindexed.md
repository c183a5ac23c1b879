# After a recovery, a listed tip was "not our ref", and `fsck` called severed refs lost

**How it showed.** `disasters-six` broke two rules at 558591b4. A client was listed a tip that a recovery had brought back with a lost pack. The branch was
forced before the client fetched, and it was told that no such commit exists (`listed`). Later, `mend` said of 15 refs that a recovery had undone their history,
while `fsck` said only that a base had a lost pack. So the guide did not tell the operator to delete them (`mended`).

**Causes.** The indexer passed over a lost pack, so no entry led to the line. And had it written one, that would have had the record's old time, and lost to the removal
of a line that was reclaimed before the recovery. We inferred both from the record, and the test shows each. `fsck` reported the first failure among a ref's bases.

**Fix.** The indexer notes the tip of a line that it cannot read, and stamps the entries of a line from before a recovery with the present time.
`fsck` reports a base that is gone or too short before any other failure of a base.

**Cost.** Such an entry may outlive its line, which costs only its space.

**Tests.** `TestALineThatARecoveryBringsBackIsIndexedAgain` and `TestFsckCallsEveryBranchSeveredThatIsThoughItsBaseHasALostPack`.
