# A fresh secret cut the path off a webhook's origin

**Found by** a model testing the fixes to the operator's tools from outside.

**How it showed.** After a fresh secret and the command that `status` advises, events gave addresses that lacked the proxy's path.

**Cause.** The origin was sealed but for its host, and `webhook set` kept that stump.

**Fix.** Its path stays in the clear, since every clone's address has it. Any password or query is still sealed.

**Test.** `TestAWebhooksOriginKeepsItsPathThroughAFreshSecret`.

**Cost.** The audit log shows that path.
