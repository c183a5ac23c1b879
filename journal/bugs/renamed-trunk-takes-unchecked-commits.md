# A renamed trunk took commits that had not passed its checks

**Found by** a model testing the fixes to the operator's tools from outside.

**How it showed.** Trunk was renamed into `release/*`, which required a check that `main` did not. A push to `main` during the rename reached the new trunk untested.

**Cause.** The step that brings the new trunk up to date skipped all its checks, as if the old trunk had required them.

**Fix.** It skips only those that the old trunk requires too. Otherwise the rename says that it is unfinished, and which check is lacking.

**Test.** `TestANewTrunkIsSparedOnlyTheChecksThatTheOldOneHad`.

**Cost.** None.
