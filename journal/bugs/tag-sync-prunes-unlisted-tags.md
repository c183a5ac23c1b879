# A sync of tags pruned the unlisted ones

**Found by.** A model testing the fixes to listings from outside.

**How it showed.** `git fetch --prune --no-tags` of `refs/tags/*` succeeded, and deleted tags that the server still had.

**Cause.** 876cfa37 listed less to a routine fetch, which sends [the same request](../same-prefixes.md) as this glob.

**Fix.** That part is undone.

**Cost.** The routine fetch again brings too much.

**Test.** `TestUnlistedTagsAreListedWhenAskedFor`.
