# An upgrade left waiting changes unnamed

**Found by** a model testing from outside.

**How it showed.** With 300 changes and distant nodes, most new versions replaced nothing after an upgrade from 0.4, and both versions could land.

**Cause.** The migration gave up after 30 s, and nothing tried again. So did its search of old squashes.

**Fix.** Rounds name such changes, 256 at a time, and finish that search. Until then a named push reads its pusher's unnamed changes itself, or is told to try again. A search that 0.5 gave up is not begun again.

**Test.** `TestAChangeThatAnEarlierReleaseQueuedCanBeReplaced`, `TestANewVersionIsToldToWaitWhileAnOldChangeCannotBeNamed`, `TestRoundsFinishASearchOfOldSquashesThatAMigrationGaveUp`.
