# A paused cache kept its home's download permits

**Found by** a model testing from outside.

**How it showed.** A cache was paused with 512 clones under way. Direct clones through that gateway then waited for good.

**Cause.** An open recipe sends 100 bytes a second, which never fill a socket, so the limit on slow readers never applied. Each kept a permit and its plan.

**Fix.** Both are given back once the recipe is written. Its lease and its watch for a revocation stay. A credential may have 1,024 open on a node, of 4,096,
and is sent plain answers past that. One ends after as long as a direct answer would take at 1 KiB a second.

**Cost.** Plain answers for the largest herds.

**Tests.** `TestTheRecipesOfAStalledCacheHoldUpNoDirectClone` and `TestOpenRecipesAreBoundedInNumberAndInTime`.
