# The ref log hid the part that `mend` had given up

**Found by** a model testing 065f5527 from outside.

**How it showed.** Readers got a quarter of a branch's entries, as if those were all.

**Cause.** The archive kept no note of a dropped pack.

**Fix.** It keeps one as a row under a name that no ref can have, which older nodes and backups carry along unread. A page that reaches the gap has `lost_before`, and `ref log` and the console say so. To fail such reads would hide what is left for a week.

**Test.** `TestALostPackOfTheLogIsGivenUpOnlyIfNoMemberMayHaveIt`, `TestARestoredLogShowsWhatWasGivenUp`.

**Cost.** The note is shown for every ref of the slot, and after a restore for every ref, until the retention passes it.

**Second reading.** The command at first only warned. It now prints what is left, and fails. The API answered 200 too, which a program that knows no `lost_before` takes for whole. It now answers 410 unless asked with `partial=true`. An import holds a fast-forward that the lost part might have forbidden; the mirror already holds what the log does not prove. See `TestAPageThatReachesALostPartOfTheLogFails` and `TestAnImportHoldsWhatALostPartOfTheLogMayForbid`.
