# A node whose pack files were missing or cut short called itself whole

**How it showed.** A node came back with its database intact and its segments and large packs missing or truncated, as
after a repair of the file system. It fetched nothing, and the cluster was healthy. The same on a second node, and a
wipe of the third, lost acknowledged pushes.

**Cause.** Listings answered from the database alone. Only a read or the scrub, an hour after the start, compared it
with the files.

**Fix.** Before a node serves any call, it goes once through its entries, and marks as damaged each one whose file is
absent or ends too soon (`nodes/audit.go`). The replica rebuild then fetches those.

**Cost.** A start waits for one pass over the entries, which used to run in the background, and for one `stat` of each
large pack.

**Test.** `TestANodeKnowsAtItsStartWhichOfItsFilesAreMissingOrCutShort` in `internal/store/packstore/nodes`.

**Found by** the review of bd82da2.
