# A paused cache forwards abandoned writes

**Found by** a model testing from outside.

**How it showed.** Clients gave up on a paused `coppice cache`, closed their connections, and went on through a node. When the cache woke, a purged branch came back, and a check whose failure had been acknowledged had passed. A few writes in a hundred did so. Release 0.5 has it too.

**Cause.** A node asks whether its client has left, but its client is the cache. The cache forwards what it has read, and hears of the close a moment later, when home may have asked already.

**Fix.** The cache asks the same of its own client, as a request begins and after each read of its body, and withholds the rest if the client has left. That costs one poll each time.

**What is left.** A write that the pause catches between that question and its sending is [one whose close is lost](push-outlives-a-lost-close.md). A paused HAProxy or nginx was not tried.

**Test.** `TestAWriteWhoseClientHasLeftIsNotSentHome`.
