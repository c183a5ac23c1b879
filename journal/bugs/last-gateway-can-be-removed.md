# The last gateway could be removed

**Found by.** A model testing 065f5527 from outside.

**How it showed.** No node then served Git, and `status` said healthy.

**Cause.** A removal counted only the roles that store data.

**Fix.** `requireSpares` covers every role, and a cluster with no gateway is down.

**Test.** `TestTheLastGatewayOrWorkerIsNotRemoved`, `TestAClusterWithNoGatewayIsNotHealthy`.
