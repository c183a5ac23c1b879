# A push waited for a catalog that was down

**Found by** asking why `TestPushesGoOnWithoutTheCatalogGroup` took five minutes.
**How it showed.** Each push succeeded, but only after 10 s, if the repository had no trunk yet.
**Cause.** `settleTrunk` records the branch as trunk before it answers, and waited out the catalog's timeout each time.
**Fix.** Once a node has heard nothing from the catalog for 15 s, such a push gives it one second to answer. A shorter wait from the start would have left
a first push with no trunk in any election. With no wait at all, so would a push just after the catalog's return.
**Cost.** Those pushes still take a second, and up to 10 s early in an outage. As before, the pusher is told, and a later push chooses trunk.
**Test.** `TestPushesStopWaitingForTheCatalogGroupToChooseTrunk`.
The script that showed it outlived this fix. It found nothing when it was next run, and has gone.
