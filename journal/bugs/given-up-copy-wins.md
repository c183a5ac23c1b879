# A copy of a catalog that was given up could win a third recovery

**How it showed.** A gateway followed a recovery whose clock was ahead, and was off for the next. It was back for a third, which took its
copy for the latest, and lost the repositories and tokens made since.

**Cause.** A recovery took the copy with the highest revision, and between two recoveries only [the clock](recovery-under-a-wrong-clock.md)
orders those. No rule can do better: with right clocks, the same disks mean that the gateway has the only copy of the latest.

**Fix.** A copy lists its history's leaps. `recover` refuses if two copies have parted, and names their nodes. With `--catalog-of NODE` it
takes the latest copy of that node's history, and raises it above the others. The choice cannot be made by stopping nodes, as it is
for members, since the copy to keep may be on no member's node. A copy that first answers after `recover` has looked is passed over
if it has parted from the survivor's. At first that held even if the survivor's own node had followed the other history, so a member
that was given up could overrule every copy, with right clocks. Now the higher revision wins there, and
[only a member that gives way has such a node](rival-copy-is-overwritten.md).
With the flag, `recover` no longer says that it will lose nothing.

**Cost.** One more question for the operator, with right clocks too. Each change of the catalog is nine bytes longer for each recovery.

**Test.** `TestNoClockLetsACopyThatWasGivenUpWinARecovery` and `TestAMemberThatWasGivenUpDoesNotOverruleEveryCopy` in `internal/cluster/catalog`;
`TestAChoiceBetweenCatalogsIsNotSaidToLoseNothing` in `cmd/coppice`.
