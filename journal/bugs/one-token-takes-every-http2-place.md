# One token takes every http2 place

**Found by** a model testing 065f5527 from outside.

**How it showed.** One token's 128 idle connections shut out all other clients of HTTP/2.

**Cause.** Only a stranger could lose a place.

**Fix.** Whoever has most loses an idle connection, or a busy one if they have over half.

**Test.** `TestWhoeverHasMostOfSomethingScarceLosesOne`.

**Cost.** When all places are taken, a proxy that has over half, all busy, can lose one to any newcomer.
