# A token that a recovery revived stayed good for ever

**Found by** a model testing from outside.

**How it showed.** The cluster was recovered from a node that had missed a revocation. The others returned with their disks, and the token pushed through all three.

**Cause.** A returning node gave up its copy of the catalog, and no one compared the two.

**Fix.** Before a node replaces its copy, it stores the revocations that the new one lacks, and then makes them again. Readers now leave epitaphs too, under a bound of their own. The last lasting admin token stays until there is another, and `status` says so.

**Cost.** One more row for each revoked reader, up to 10,000. A reader that 0.5 revoked has no epitaph, and so stays revived. So does any token [whose every witness is lost](revocation-needs-a-majority.md).

**Test.** `TestRevocationsThatARecoveryUndidAreMadeAgainWhenTheirNodeReturns` in `internal/cluster/catalog`.
