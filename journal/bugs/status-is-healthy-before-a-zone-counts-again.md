# `status` said healthy before a returning zone counted again

**How it showed.** A zone woke from a long pause, `status` said healthy, and to stop another zone left the cluster stuck.

**Cause.** A node that answered was ready though it was marked dead, and the check of zones left it out.

**Fix.** That check counts dead nodes, and any such mark makes the cluster at best `repairing`.

**Cost.** Healthy comes about a second later.

**Test.** `TestAClusterIsNotHealthyWhileANodeThatAnswersIsMarkedDead` in `internal/cluster/catalog`.

**Found by** a model testing 065f5527 from outside.
