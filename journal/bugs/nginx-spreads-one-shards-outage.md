# nginx spread one shard's outage

**Found by.** A model testing 065f5527 from outside.

**How it showed.** While bots' listings rightly got 503, about 18 of 30 pushes to a well shard got 502.

**Cause.** nginx counted any 503 as the node's failure, and soon had no node left.

**Fix.** Only `/readyz` judges a node, and for one request at a time. See [proxies](../proxies.md).

**Cost.** One check for each request.

**Test.** `TestWhichNodeNginxChooses`.
