# Overload passed for dead shards

- **Found by** a model testing 065f5527 from outside. The fault checker showed the same of slow disks.
- **How it showed.** Six nodes shared a core, and one token pushed at five times their capacity. Another's pushes ended as "outcome unknown", "cannot be reached" or "fetch first".
- **Cause.** The timeouts that mean "dead" were fixed, and admitted work outlasted them.
- **Fix.** [They stretch](../stretching-timeouts.md) while most peers' replies queue, or most report slow disks. What does not fit is refused as overloaded.
  On slow disks, elections are more patient too, and leaders do not hand over for the sake of balance.
- **Cost.** Under such strain, a request may wait 24 s for a shard whose members answer, where it waited 4. The first refusal comes after up to 9 s, and not 1.5.
- **Tests.** `TestAShardThatAnswersTooLateOnFullCoresIsOverloadedUnlessItIsDead`, `TestAPushIsToldOfAnOverloadedShardAndNotToFetchFirst`,
  `TestUnderStrainASlowShardIsAwaitedAndADeadOneIsNot`, `TestUnderStrainASlowQueueHasNotStalled`, `TestUnderStrainALongerPauseIsWaitedOutAndOverloadStillRefused` and `TestSlowDisksAreStrainOnlyIfMostPeersHaveThem`.
- **Still open.** That cost breaks the promise of 4 s, for a shard whose members answer.
- **A silent shard** used to get up to 9 s, since the silence that counts as dead stretched too. That now stretches only to 4 s, at which a silent link is dropped anyway.
  A late ping and the next check can add 1.4 s. A bound of 3.2 s avoided that, and was taken back, since overloaded machines do pause for so long. The test is `TestACallGivesUpOnASilentShardAfterFourSeconds`.
