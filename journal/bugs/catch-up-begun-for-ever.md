# After very many writes to unlisted refs, a node's listing could not catch up, and kept trying

**How it showed.** [Just after 3 million branches were made](../performance-runs.md#why-that-load-failed), next to no push succeeded. Alone, a
shard on half a core took a million writes, and nine callers then asked for the changes to a range that had none. In 24 s they made 194 calls, and got no answer.

**Cause.** A catch-up was bounded by 16,384 revisions and by the changes that it kept, but not by those that it passed over, and a revision may hold a
thousand. A call that timed out left its checkpoint where it was, so the next read the same log again, beside those that had been abandoned. That lasted
until the shard had moved on by so many revisions, or had compacted its log. Fetches with tags, and many pushes, wait for the catch-up.

**Fix.** A shard gives up once it has read 65,536 writes, and the node scans its listed refs instead. The same nine callers were answered in 1.6 s.

**Cost.** A node that has not listed a repository for that many writes makes a scan. The count is checked after each 512 revisions, so a call may read that many more.

**Test.** `TestACatchUpPassesOverOnlySoManyChangesToOtherKeys` in `internal/store/refstore/shards/replica`.
