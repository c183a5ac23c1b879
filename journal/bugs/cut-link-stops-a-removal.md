# One cut link kept a removed node from leaving

- **Found by** a model testing from outside. 065f5527 has it too.
- **How it showed.** A node was removed while its link to one other was cut. It was still listed after 170 s, and left 7 s after the link was mended.
- **One cause.** A leaving node drops its index entries only once every owner has them, and it called the owners only directly.
- **Fix.** It calls an owner that seems down through another node. It still waits for one that no node can reach.
- **Cost.** Those calls carry about 1 MiB each, one at a time, on connections that small calls share. A node of 065f5527 relays none.
- **Test.** `TestALeavingNodeDrainsThoughOnlyOthersCanCallItsSuccessor`.
- **A second cause.** The controller asked each group's members for their reports only directly. If it could not call a shard's leader, it took the shard to have none. So it moved no member of that shard,
  and released no node at all. Our first guess, that the index was still draining, was wrong.
- **Its fix.** The controller calls a shard's members through another node if they seem down. On six processes, the node had not left after 80 s, and now leaves in 9 s.
  See `TestARemovalHearsFromAShardsLeaderThatOnlyOthersCanCall`. A member that is really down costs up to three more calls in each poll.
- **A third cause,** found by another model testing from outside. A member that has been removed gives up its disk only on its leader's word, and asked only directly.
- **Its fix.** It asks through another member. That way can only lead to leaving: no member starts on what it heard through another.
  See `TestARemovedMemberLeavesThoughOnlyOthersCanCallTheLeader`.
- **What still waits for a link.** No member is moved to a node that the controller cannot call itself.
