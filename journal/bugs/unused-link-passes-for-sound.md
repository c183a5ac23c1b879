# `status` said healthy while a gateway could not call a storage node

**How it showed.** A gateway's link to one of three storage nodes was cut. `status` said healthy, though the loss of either other node would have failed every
push through that gateway. A model testing [the fix to `can-stop`](can-stop-beside-a-cut-link.md) found it.

**Cause.** `status` tried only the links within each group.

**Fix.** A gateway's answer to `status` names the storage nodes that it has lately failed to call. `status` tries up to 16 of those links, and one that fails twice
makes the cluster degraded. A gateway's word alone changes nothing, since a busy one may suspect a sound node.

**What that left.** A gateway knew nothing of a link that it had not lately used. To try them all would take 702 calls for each `status` on 27 nodes, a number that grows as
the square, and each is a chance to call a busy cluster degraded. `can-stop` does try those that would be needed.
So each gateway now pings one storing node every half second, in turn, and names those that did not answer. What is left is a cut since its last turn.

**Cost.** Two pings a second from each gateway. `status` makes no calls while no gateway has a complaint, and at most 64 otherwise.

**Test.** `TestStatusTriesTheLinksThatAGatewayHasFoundCut` and `TestAGatewayNamesTheNodesThatItHasFailedToCall`, in `internal/cluster/catalog`.
`TestStatusFindsAGatewaysCutLinkBeforeTheGatewayHasUsedIt` is there too.
