# `recover` and `resume` called a stuck group "not stuck"

**Found by.** `TestOnlyAnOperatorChoosesBetweenTwoRecoveriesAndNeitherIsDeleted`, on a very busy machine.

**How it showed.** A moment after the group was seen to be stuck, a recovery said "the group is not stuck, so there is nothing to recover".

**Cause.** `Reports.Stuck` is false while any member inspects its disk or enters, since no one can tell then. Both commands took that for a verdict. This is
reasoned from the code, since the run left no trace.

**Fix.** Only a leader shows that a group runs. The commands look again until there is one, or the group is stuck. After 15 s they say that they could not tell.

**Test.** `TestAMemberThatIsStartingIsNoSignThatItsGroupRuns`.

**A wrong guess.** The test failed once more with that fix, just after two of three members had stopped. A member that was elected as they went would claim to lead for a moment.
So a leader now counts only with a running majority, or once it has outlasted the wait: `TestALeaderThatHasJustLostItsMajorityIsNoSignThatItsGroupRuns`.
