# Fetches of known names filled the shard's disks

**Found by** a model testing from outside.

**How it showed.** Eight runners polled three globs of 1,000 refs. Each request left 135 KB on every member, and 335 MiB were gone in 30 s.

**Cause.** Each fetch stamped all its names anew, and so rewrote the whole set. The ration counted only growth, and only in a shard that was half full.

**Fix.** A known name is stamped again only if it is among the first 16, or an hour old. A credential may write 32 MiB to a shard at once and 32 MiB more in three minutes, beside 1 KiB for each write.

**Cost.** Past that, its fetches by name wait, and then fail. The order of names that were given within one hour is rough.

**Test.** `TestToRepeatLargeMergesInTurnWritesOnlyTheRecentTiersUntilTheirStampsAreOld` and `TestNoCredentialWritesMoreThanItsRationToAnEmptyShard`.
