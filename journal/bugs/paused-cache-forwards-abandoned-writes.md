# A paused cache forwards abandoned writes

**Found by** a model testing from outside.

**How it showed.** Clients gave up on a paused `coppice cache`, closed their connections, and went on through a node. When the cache woke, a purged branch came back, and a check whose failure had been acknowledged had passed. A few writes in a hundred did so. Release 0.5 has it too.

**Cause.** A node asks whether its client has left, but its client is the cache. The cache forwards what it has read, and hears of the close a moment later, when home may have asked already.

**Still open.** No fix has been tried. Have the cache ask the same of its own client, before it sends the last byte of a write. A paused HAProxy did no harm in six tries, and nginx was not tried.

**Test.** [The script](../../test/bugs/paused-cache-forwards-abandoned-writes.sh).
