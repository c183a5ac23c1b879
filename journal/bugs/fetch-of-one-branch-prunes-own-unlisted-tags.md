# A fetch of one branch pruned its caller's unlisted tags

**Found by** a model testing from outside.

**How it showed.** In a shallow clone, `git fetch --prune --prune-tags` deleted the tag that the clone had just pushed.

**Cause.** A request for the tags beside a name was taken to be in passing, and was listed no unlisted tag. A clone of one branch asks just so.

**Fix.** It is listed the caller's own and named tags.

**Cost.** Where tags are unlisted, a fetch by name reads its caller's rows and names. A large owner's asks every shard, unless it has `--no-tags`.

**Test.** `TestAFetchByNameIsListedItsCallersUnlistedTags`.
