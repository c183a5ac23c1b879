# Uploads waited in turn for renewals of the marker that were failing

**How it showed.** By reading. While renewals failed, each waiting upload rested, tried and failed on its own, and kept its write lease meanwhile.

**Cause.** Uploads shared a renewal only if it succeeded.

**Fix.** They share its failure too, unless its caller had given up.

**Cost.** One failure now wastes every upload that was waiting on that node, which is six at most.

**Test.** [Shared changes](../sharing-catalog-changes.md) have since replaced this. See `TestJoinsRenewalsAndAttestationsThatWaitTogetherTakeOneChange` in `internal/cluster/catalog`.
