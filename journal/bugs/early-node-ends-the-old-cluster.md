# One node that was upgraded early ended the running cluster

**Found by** a model testing from outside.

**How it showed.** A node was started with 0.5 while it could reach no peer. It migrated its folder, and when the network returned, every node of 0.4 exited.

**Cause.** It took silence for a stopped cluster. The old releases take one node of a later format for proof that the cluster has moved on.

**Fix.** While its copy of the catalog is from before 0.5, a node changes nothing and shows no cluster's id. It waits for a majority of the catalog's members, or for a node that has passed this gate. It answers `status` from its copy, and `recover` ends the wait.

**Cost.** To upgrade a minority alone takes `coppice recover` twice.

**Test.** `TestOneNodeThatIsUpgradedEarlyChangesNothingUntilAnOperatorRecovers` in `test/operations`.
