# Open in part: a node that is cut off answers a revoked administrator's reads

**How it showed.** 30 s after an administrator's token was revoked, a node that was cut off still listed to it the tokens, keys, trusts and repositories, and showed its settings,
activity and profiles. A tester of other fixes found it.

**Cause.** Only a read of a repository needed [a recent word from some shard](revoked-reader-on-stale-node.md).

**Fix.** The lists of credentials, quotas and settings now wait for the catalog group, since 49afc3fba, and so fail there.

**What is left.** The status, the activity, the profiles, the metrics and the names of repositories are what an operator and the console need during an outage.
A node cannot tell that operator's token from one that was revoked elsewhere, so it must answer both or neither.

**Cost.** None more.

**Test.** `TestANodeThatIsCutOffTellsNothingOfTheCluster` in `internal/server/api`, which is expected to fail.
