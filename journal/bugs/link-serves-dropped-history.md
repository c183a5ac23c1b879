# A pack link served dropped history for two hours, whatever the grace period

**How it showed.** Trunk was force-pushed after a clone had been given a link. A gateway with the packs in its cache went on serving
the link, and told a CDN to keep it for two hours. With a grace period of under an hour, that is longer than promised.

**Cause.** A link named only packs, and its life did not depend on the grace period.

**Fix.** A link names its line and its last position, and a gateway refuses it once the line hides that. A CDN's copy and a
presigned URL last two grace periods at most, or a quarter of one if the line has lost its ref.

**Cost.** Each download, and each offer of the bucket's link, reads one record and so needs its shard. Links have a new format, and
older ones are refused. A presigned URL that would last under a minute is not given.

**Test.** `TestALinkGivesOutNoHistoryTwoGracePeriodsAfterItWasDropped` in `internal/maintain`.
