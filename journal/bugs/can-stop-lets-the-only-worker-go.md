# `can-stop` let the last worker stop

**Found by** a model testing the fixes to the operator's tools from outside.

**How it showed.** With separate roles, both workers were allowed to stop. No checked change landed then, and no webhook was told.

**Cause.** It asked for another gateway, and not for another worker.

**Fix.** It asks for both.

**Test.** `TestTheLastWorkerThatIsUpMayNotBeStopped`.

**Cost.** It never says yes for a cluster's only worker.
