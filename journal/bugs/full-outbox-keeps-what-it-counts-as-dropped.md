# A full outbox kept what it counted as dropped

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** Of 6,000 events, thousands were said to be dropped, and over 5,900 still waited.
- **Cause.** A page of one chunk that was dropped whole passed for unchanged. That hid two more mistakes: the `gap` came only with the last swap, and empty outboxes had a share of the room.
- **Fix.** Pages are compared by their events. The first swap that drops has the `gap`. An outbox may have whatever the shard's others leave.
- **Test.** `TestEachEventOfAFullOutboxWaitsOrIsDroppedBehindAGap` and `TestAnOutboxMayHaveTheRoomThatOthersLeave`.
- **Cost.** Events past the room are now really lost, as documented. Earlier counts stay too high.
