# `can-stop` said yes while the two nodes that would be left could not reach each other

**How it showed.** A model testing the operator's tools found it. The link between two followers was cut. `status` said healthy, `can-stop` allowed
the leader to stop, and then every push failed.

**Cause.** Both went by what the asked node could reach. A group works as long as its leader reaches the others.

**Fix.** Both now ask the members of each group to call one another. A link that fails twice makes the cluster degraded, and no other member of that group may stop.
A model testing that fix found that `can-stop` still said yes if a gateway had lost its link to one of the storage nodes that would be left, and
that gateway's pushes then failed. So `can-stop` also has every gateway call the other members of the node's shards, and the other pack nodes if there are no more than the replicas.
`status` tries only [those that a gateway complains of](unused-link-passes-for-sound.md).

**Cost.** Up to twelve more calls a group for each `status`, or forty with five replicas. It takes 2 s longer if a link is silent.
`can-stop` makes about four more calls for each gateway.

**Test.** `TestANodeMayNotBeStoppedIfThoseLeftCannotCallEachOther` and the tests after it, in `internal/cluster/catalog`.
