# `can-stop` said yes while the two nodes that would be left could not reach each other

**How it showed.** A tester of the operator's tools found it. The link between two followers was cut. `status` said healthy, `can-stop` allowed
the leader to stop, and then every push failed.

**Cause.** Both went by what the asked node could reach. A group works as long as its leader reaches the others.

**Fix.** Both now ask the members of each group to call one another. A link that fails twice makes the cluster degraded, and no other member of that group may stop.
Links between nodes that share no group are not tried, since their number grows as the square of the cluster's size.

**Cost.** Up to twelve more calls a group for each `status`, or forty with five replicas. It takes 2 s longer if a link is silent.

**Test.** `TestANodeMayNotBeStoppedIfThoseLeftCannotCallEachOther` and the test after it, in `internal/cluster/catalog`.
