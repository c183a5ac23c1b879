# A slow leader stays while a follower is on probation

- **Found by** [a benchmark of slow machines](../slow-machines.md#left).
- **How it showed.** A slow leader of three stayed for 58 s, after a follower had been late on a crowded host.
- **Cause.** Two followers replace a leader only if neither finds the other slow. A peer counts as slow until it has served 4 to 32 s of probation, however quick it now is, and each late round sets it back.
- **Fix.** Followers go by [present lags](../slow-leaders.md), and a rate limit spaces the elections that probation used to.
- **Tests.** `TestAPeerThatIsQuickAgainIsNotVerySlowBesideOneThatLags`, and for a whole group `TestMatrixOfSlowLeaders`.
