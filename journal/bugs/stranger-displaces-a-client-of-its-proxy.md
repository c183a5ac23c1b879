# Behind a proxy of TCP, a stranger can displace an honest connection (open)

**Found by** reading [the rules for connections](../connections.md).

**How it showed.** A flood closes a connection from the same address that is slow to show its token.

**Cause.** Until then, only its address tells one connection from another.

**Fix.** None.

**Test.** `TestAFloodDisplacesNoSlowClientOfTheSameProxy`, which is expected to fail.
