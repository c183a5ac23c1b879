# With any rule on content, the loss of trunk's last pack refuses every new branch, though it rests only on history that has survived

- **Found by** a model testing 0.5 from outside.
- **Cause.** internal/service/push/history.go. isOnTrunk reads trunk's tip by TipRoot, and returns line.ErrLost. isKnown forgives that error for the ref's old tip, and not for trunk's.
- **Still open,** and no fix has been tried. If the tip's root is lost, go by the last root of trunk's line before its first gap. That excuses no more than the truth would, as readTrunk says of an old record. To take the error for "not on trunk" is wrong: it would judge all of trunk's history again, and refuse it past 10,000 commits.
- **Test.** [A script](../../test/bugs/rule-and-a-lost-tip-of-trunk-refuse-sound-branches.sh) shows it.
