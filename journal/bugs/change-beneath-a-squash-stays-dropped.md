# A change that landed in another's squash stayed dropped

**Found by** a model testing the fixes to the merge queue from outside.

**How it showed.** Trunk had a withdrawn change's file, and `queue show` said `withdrawn`. Without a squash, `queue list --ended` had the change twice: dropped, and landed.

**Cause.** A squash named only its last commit. And a new outcome left the old one in the list.

**Fix.** The round looks in the squash's [list of parts](common-message-drops-a-strangers-change.md). The swap that stores a push's second outcome deletes its first.

**Cost.** Two reads for each such change. A reader who pages through the list just then may miss it.

That was wrong for [a part that the squash undoes](squash-calls-a-reverted-change-landed.md), and missed [one that still waits](change-that-waits-beneath-a-squash-is-dropped.md).

**Test.** `TestADroppedChangeThatLandsBeneathAnotherIsSaidToHaveLanded`.
