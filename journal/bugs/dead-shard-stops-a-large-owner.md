# A dead shard stops the plain pushes of a large owner (open)

**Found by** the design of [the rows](../rows.md#what-is-left).

**How it shows.** While any shard is down, each plain push fails for a user name under which one token has over 4,096 refs. The error names the URL for one branch, which works.

**Cause.** Such an owner has one wide notice and no rows, so only the dead shard knows the names of its refs there. Without them `git push origin :` would pass over a branch and succeed.

**Not built.** Rows in pages need a notice for each of the owner's refs, and a new format, since a node of 0.5 would take the last page for all. A higher bound only moves the limit, and each settled notice rewrites the whole record.

**Test.** `TestADeadShardStopsOnlyItsOwnRefsOfALargeOwner`, which is expected to fail.
