# Pushes were acknowledged onto a pack that the bucket refused for good

**Who found it.** A model testing the fixes to 065f5527 from outside.

**How it showed.** With rot in an object's metadata, MinIO answered 500 for it. Clones and `fsck` failed, but `status` said healthy, and pushes went on.

**Cause.** Such an answer may also be an outage, so [only a mend](rotten-pack-in-the-bucket-cannot-be-mended.md) took it for a loss. But the
two mistakes are not alike. A wrong mark comes off by itself, and a wrong acknowledgement does not.

**Fix.** While the bucket gives out its marker, `fsck` marks a pack that it refuses for 10 s, and a worker marks one that it refuses in two scans
in a row. A mend no longer has a check of its own kind.

**Cost.** If only part of a bucket is down, those packs can be marked, and pushes that rest on them are refused until it is back.
Without `fsck`, the scrub may take a week to come to the pack.

**Tests.** `TestAWithheldPackIsLostOnlyIfItStaysSo` and `TestAPackIsMarkedForAsLongAsTheBucketKeepsWithholdingIt`.
