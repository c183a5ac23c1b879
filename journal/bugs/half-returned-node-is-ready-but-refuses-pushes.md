# A node that came back without its link to the catalog's leader stayed marked as dead

- **Found by** a model testing from outside. 065f5527 has it too.
- **How it showed.** A zone was away for over `replace-after`, and returned with one link still cut. Its node said that it was ready, and refused pushes, since a marked node places no pack on its own disk.
- **Cause.** The controller heard the node's relayed polls, but cleared a mark only if its own ping was answered. It took a fault of its own link for a verdict on the node.
- **Fix.** The controller asks a silent node again through other nodes. It does so wherever it judges a node: before a mark changes, before a leaving node is released, and before a check of redundancy is fenced.
- **Cost.** Up to one more second for each such question to a silent node. A node of 065f5527 relays no ping.
- **Test.** `TestTheMarkGoesFromANodeThatOnlyOthersThanTheLeaderCanCall`.
