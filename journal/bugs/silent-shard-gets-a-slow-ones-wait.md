# Under strain, a silent shard was awaited for as long as a slow one

- **Found by** `TestACallGivesUpOnASilentShardAfterFourSeconds`, when it was written. The bug was never released.
- **How it showed.** At the full [stretch](../stretching-timeouts.md), a call to a shard that had just fallen silent ended after 24 s. Its members count as silent after 9.
- **Cause.** A call asked for its limit after 4 s, and then slept until that. Since 604847a8, silence takes longer than 4 s to show.
- **Fix.** It asks again each second, and ends if the limit is no longer stretched. A limit that has only shrunk does not end it, since strain comes and goes.
- **Cost.** A call that has waited over 4 s also ends once the strain has wholly faded.
- **Tests.** `TestUnderStrainACallEndsOnceItsShardCountsAsSilent`, and for 604847a8 `TestUnderStrainMembersMayBeSilentForLongerButNotForEver`.
