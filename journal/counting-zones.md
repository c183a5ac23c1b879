# Counting zones

**The problem.** The zones that a write needed fell with the zones that seemed alive. With one zone of three marked dead, every group
got two voters in another, and a pack needed one zone. That zone then acknowledged pushes while it was cut off, and they were lost with it.
The wrong guess was a comment in `markDead`: "the clock decides cost here, never correctness". It was not so until this change.

| Option | Outcome |
|---|---|
| Fence the controller by its term, and no more. | It stops false marks. A true mark loses the same pushes. |
| Mark at most a minority of the zones dead. | One zone of three is such a minority. A cluster with one zone would replace no node. |
| Count dead zones for packs only, or for groups only. | The other half still loses the push. |
| Count every node that is not leaving, for both, and fence the controller too. | Chosen. |

Only the last was built. The fence is checked by the leader itself, after a quorum has confirmed the head on which its write is conditional.
A term sent with the proposal would have been ignored by a leader of 065f5527.

A move may crowd a group only as far as it still outlasts a minority of the zones. So five replicas in five zones do not replace a lost
zone's member either, but clusters with two zones or none behave as before.

**The price.** A lost zone of three keeps its members until a node joins there, or an operator removes its nodes. Meanwhile groups of three run on
two voters, one more restart stops them until `coppice resume`, and no shard is added. After a recovery from one zone, pushes are
refused until a second zone has a pack node, or the lost nodes are removed. `status` says both.
