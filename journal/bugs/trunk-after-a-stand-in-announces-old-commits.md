# The trunk after a stand-in announced old commits

**Found by** a model testing the fixes to 065f5527 from outside.

**How it showed.** When `main` took over from a stand-in, its event listed the commits of the stand-in again, as distinct.

**Cause.** Only a rename [noted when trunk changed](renamed-trunk-announces-old-commits.md). So `main` counted as trunk at the time of its own first push.

**Fix.** A push that changes trunk notes the time too, unless the old trunk did not exist before that push. Otherwise the first event of a repository would be compared with an unborn `main`, and be `truncated`.

**Cost.** An event that still waits when the stand-in is deleted is `truncated`.

**Test.** `TestAStandInIsTheTrunkOfEventsUntilMainHasTakenOver`.
