# A slow leader stays while a follower is on probation

**This is open.**

- **Found by** [a benchmark of slow machines](../slow-machines.md#left).
- **How it showed.** A slow leader of three stayed for 58 s, after a follower had been late on a crowded host.
- **Cause.** Two followers replace a leader only if neither finds the other slow. A peer counts as slow until it has served 4 to 32 s of probation, however quick it now is, and each late round sets it back.
- **No fix was tried.** The followers could compare the leader's present lag with each other's. But probation is also what spaces elections when slowness follows the lead, and leaders [change too often](../scaling-out.md) on full machines already.
- **Test.** `TestAPeerThatIsQuickAgainIsNotSlowBesideOneThatLags` is marked. It shows the judgement, and not a whole group.
