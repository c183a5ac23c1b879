# A writer could make a chain of deltas on trunk grow without end

**How it showed.** It was found by reading. If each version of a file is also pushed whole to another branch, the
hundredth version on trunk rests on a hundred deltas, though the bound is 50. A long enough chain is more work than any
push may do.

**Cause.** To spare a lookup, a push took the depth of a delta's base from the cache of objects. That is the depth of
whichever copy was stored or read last, on any line.

**Fix.** The cache notes the line. A push goes by it only if that is its own line or, except on trunk, one of its bases.
New objects are cached after the swap, so a push that loses leaves no false depth, unless a branch's owner built it.
To trust a base's copy outright still let a branch's chain grow, if the base took each version whole, so the line's own packs are searched first.

**Cost.** A push makes one more lookup for each changed object whose cached copy is another line's.

**Test.** `TestACopyOnAnotherLineDoesNotLengthenAChain` in `internal/service/push`.
