# A named branch spoilt its glob

**Found by.** A model testing the fixes to listings from outside.

**How it showed.** After a fetch of `agents/job`, a pruning fetch of `agents/job*` deleted 73 of 201 tracking refs, and failed.

**Cause.** 876cfa37 listed less to a routine fetch, which sends [the same request](../same-prefixes.md) as this glob.

**Fix.** That part is undone.

**Cost.** The routine fetch again brings too much.

**Test.** `TestAGlobIsCompleteThoughItsCallerHasUsedItsPrefixAsAName`.
