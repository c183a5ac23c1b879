# A recovery gives a narrowed key its old rights back

**Found by** a model testing from outside.

**How it showed.** A key that could write was revoked, and added again to read only. After a recovery from a node that had missed both, the other nodes returned. The cluster was healthy, gave no advice, and took the key's pushes. Release 0.5 has it too.

**Cause.** `revocationsNotIn` passes over an epitaph if the returning node has any record with its id, which it takes for one that a backup put back. A key that is added again has the same id. By reading, so has a trust.

**Fix.** The epitaph is passed over only if that record is the same issue. The key is then revoked. Its narrower issue was lost with the recovery, and must be added again.

**Test.** `TestARevocationIsMadeAgainThoughItsKeyWasAddedAnew`.
