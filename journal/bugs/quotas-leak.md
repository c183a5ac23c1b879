# A restart of all nodes forgot the quotas, and later candidates were free

**Found by** reading the journal, which listed both as limits.

**How it showed.** Only in tests. On a cluster of one node, every restart gave each credential a new day.

**Cause.** The counts were only in memory. The workers that make a checked change's later candidates had no meter.

**Fix.** Each node that may be the tally saves its counts to `quotas.json` every 2 s, and when it stops. 065f5527 ignores that file, and a node can do without it.
Every candidate is charged for what it stores beyond what its changes brought.

To store the counts in the catalog would lose none, but would have every node follow a change each second. So a crash may still lose the last 2 s.

**Cost.** A synced write every 2 s on three nodes, while anything is counted. A sender pays for candidates that others' failures made necessary.

**Test.** `TestCountsOutliveARestartOfEveryNodeAndDrainMeanwhile`, `TestEveryCandidateOfACheckedChangeCountsAgainstAQuota`.
