# A failover leaves a push in doubt if a branch and a tag share its name

**Found by** `make simulate`, in `three/single/isolate` and `three/single/pause`.

**How it shows.** A shard's leader is cut off or paused while a push through a healthy node is on its way to it. A quarter of a second later, Git is told "outcome unknown".
That is true, and the push can be tried again, but the aim is that a failover fails no push. It showed 7 times in 40 cuts, with a workload in which most tags have a branch's name.

**Cause.** A swap supposes that the ref's twin is absent, and learns otherwise from the conflict. If the first send is lost, the second meets that conflict, and the history shows that neither was applied.
But the twin could be deleted, and the first send then apply, so `swapUntilKnown` cannot say no. It gives up, where it could go on.

**Fix.** It goes on with the same operation and the same version of the ref, so that only one form can apply. If that try is then refused, the answer stays "unknown".

**Test.** `TestAnUpdateWhoseFirstSendIsLostGoesOnPastItsTwin`, and `TestAFailoverLeavesNoWriteThroughAnotherNodeInDoubt` in `test/simulation`.
