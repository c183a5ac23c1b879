# A removed node could leave with a copy that an acknowledged push counted on

**How it showed.** A gateway had not heard of a removal, and one other node was down. Between the drain's last scan and
the node's exit, a push was acknowledged with copies on the leaving node and one more.

**Cause.** The drain took any pack of a later epoch to be placed by the new topology. But a gateway that cannot follow
the catalog still learns epochs, from the watermarks.

**Fix.** A node that knows that it is leaving refuses new packs, and its drain begins only once it has said that it
knows. It also refuses to copy a pack for another node, which is how a large write falls back, and how a worker with an
old catalog repairs.

**Cost.** A gateway that is behind turns to a fallback replica, or fails the push if it knows of none. The call that
copies a pack has one more field.

**Test.** `TestNoWriteCountsOnANodeThatKnowsThatItIsLeaving` in `internal/store/packstore/nodes`.

**Found by** the review of bd82da2.
