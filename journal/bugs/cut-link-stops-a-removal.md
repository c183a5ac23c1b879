# One cut link kept a removed node from leaving

- **Found by** a model testing from outside. 065f5527 has it too.
- **How it showed.** A node was removed while its link to one other was cut. It was still listed after 170 s, and left 7 s after the link was mended.
- **One cause.** A leaving node drops its index entries only once every owner has them, and it called the owners only directly.
- **Fix.** It calls an owner that seems down through another node. It still waits for one that no node can reach.
- **Cost.** Those calls carry about 1 MiB each, one at a time, on connections that small calls share. A node of 065f5527 relays none.
- **Test.** `TestALeavingNodeDrainsThoughOnlyOthersCanCallItsSuccessor`.
- **Still open.** If the leaving node leads a shard, and its link to the catalog's leader is the one cut, it keeps its seat and the removal waits for the link. That was seen twice with this fix, and its cause is not known.
