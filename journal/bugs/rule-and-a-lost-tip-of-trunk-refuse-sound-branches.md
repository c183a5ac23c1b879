# With any rule on content, the loss of trunk's last pack refuses every new branch, though it rests only on history that has survived

- **Found by** a model testing 0.5 from outside.
- **Cause.** internal/service/push/history.go. isOnTrunk reads trunk's tip by TipRoot, and returns line.ErrLost. isKnown forgives that error for the ref's old tip, and not for trunk's.
- **Fix.** If the tip's root is lost, the rules go by the last root of trunk's line before its first gap. That excuses no more than the truth would. To take the error for "not on trunk" would judge all of trunk's history again, and refuse it past 10,000 commits.
- **Test.** `TestWhatSurvivesOfTrunkIsStillExcusedWhenItsTipIsLost`.
