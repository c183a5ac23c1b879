# Every prune deleted every download in the bucket

**How it showed.** `bucket.txtar` failed now and then: a clone was given the gateway's link just after another had been given the bucket's.
We first guessed that a second gateway lagged, and had the test poll. It failed again. No release had this.

**Cause.** Beside each download lies its source, a link that has expired on purpose. The check of a link had come to include its expiry,
so every source looked forged, and its download was deleted. A prune follows a change of the grace period within a second.

**Fix.** A source is parsed without regard to its expiry. The test no longer polls.

**Test.** `TestAMirrorKeepsItsCopyOfLiveHistoryThoughTheSourceOpensNothing`.
