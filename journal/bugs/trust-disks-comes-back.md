# A restored folder brought `trust-disks` back

**How it showed.** The setting was turned off, as the guide says, and one node was restored from a copy taken while it was
on. That node voted at once, elected a member that lagged, and acknowledged pushes were lost.

**Cause.** The rejoin took the setting from the catalog on the very disk that was in question. And `settings set` succeeded
though a node had not heard of the change.

**Fix.** The setting is taken from the latest plan in the reports, once a majority have reported with logs. Turning it off
saves the change, but fails until every node that can be a member has stored it.

**Cost.** A start on trust without some voter [waits 3 s](waiting-members-unheard.md). The command fails while such a node is down.

**Test.** `TestARestoredFolderDoesNotBringBackTrustInDisks` in `test/operations/trust_test.go`.

**Found by** the review of bd82da2.
