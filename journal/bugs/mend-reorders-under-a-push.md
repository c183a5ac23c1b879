# A push that overlapped `coppice mend` was acknowledged, and could never be fetched

**How it showed.** Mending put trunk's commits in another order. A branch that had been planned on the old order then
borrowed a prefix that did not hold its tip. It took a gateway that was paused before its swap, or a sound copy that
returned while the mend ran.

**Cause.** Mending changed what positions mean after one scan for borrowers, with no fence, and its swap did not check
that the packs were still lost.

**Fix.** A line counts its mends, and a base notes that count. Mending raises a watermark of its own before it scans,
and every swap checks each of its bases, new or not, against a copy from after that watermark. To use the watermark for
shared lines would have made a push to any branch wait for its bases' shards whenever a worker had retired a line. A
reader that meets both orders starts again.

**Cost.** A gateway that forwards a push now needs a recent copy of each base's record too. Until the index's copies are
renewed after a mend, a push needs the shards of its bases. Mending a shared line needs the catalog group. The stored
format changes: a line has two more bytes, and a base and a slot's row one more each.

**Test.** The tests in `internal/maintain/mend/fence_test.go`, such as
`TestAPushThatIsPausedWhileTrunkIsMendedGoesByTheNewOrder`.

**Found by** the review of bd82da2.
