# A shorter `grace` took effect only after a quarter of the old one

**How it showed.** A model testing the operator's tools found it. `grace` was cut from an hour to 5 s, and a secret was forced off trunk. A minute later
every node still served it by id. From a month, that would have lasted a week.

**Cause.** Retirement worked out its rest from the period, and slept through a change of it. So did the scan of the bucket, and the pruning of its downloads.

**Fix.** Those loops, and the workers' others, look at the setting each second while they rest, and begin a round when it has changed.

A second model found a sibling: a clone that was under way took its first read lease by the old period, and so lost its packs. It now takes one as soon as the period changes,
and workers expire no pin for 3 s after it has become shorter.

**Cost.** One more round of each kind of scan after a change.

**Test.** `TestHistoryIsHiddenInTwoGracePeriodsThoughTheLastRoundBeganUnderALongerOne` and `TestAReaderLeasesItsPacksBeforeAShorterGracePeriodIsActedOn` in `internal/maintain`.
