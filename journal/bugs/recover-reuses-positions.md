# After `recover`, a line's lost positions went to other commits, and later pushes were lost

**How it showed.** A recovery undid a push to trunk, and the next push took its position. Pushes to branches that had
borrowed it were then acknowledged, and could not be fetched. A landing that had been undone was acknowledged again as
already there.

**Cause.** Nothing above the ref store learned of a shard's recovery.

**Fix.** A recovery is a fence. Before the shard serves, it begins an epoch, notes that in the catalog, and raises every
slot's watermarks. A line that was born earlier never grows again, and a borrower checks its length. The watermarks
travel with the shard's inquiries, since another shard that is recovering takes no other call. The epoch is begun once,
and not at each try. At first a worker with an old catalog could still rebuild a ref onto a lost position, so now every
swap checks that every base is long enough, and still shared.

**Cost.** Each ref begins one new line after a recovery. A recovered shard serves nothing without the catalog group. The
catalog and the inquiry have new fields.

**Test.** `TestWhatARecoveryLostFromTrunkCanBePushedAndLandedAgain` in `test/operations`,
`TestNoPushRestsOnWhatAnotherShardHasLost` in `test/operations`, and
`TestAnUpdateThatWasBuiltBeforeARecoveryTakesNoLostPosition` and `TestNoWriterBorrowsALineThatARecoveryHasMadePrivateAgain`
in `internal/repo/refdb`.

**Found by** the review of bd82da2.
