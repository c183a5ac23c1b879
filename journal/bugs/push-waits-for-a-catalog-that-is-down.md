# A push waits for a catalog that is down

- **Found by** asking why `TestPushesGoOnWithoutTheCatalogGroup` takes five minutes. It is open, and no fix has been tried.
- **How it shows.** Each push succeeds, but only after 10 s, if the repository has no trunk yet.
- **Cause, from reading.** `settleTrunk` tries to record the branch as trunk before it answers, and waits out the catalog's timeout each time.
- **Test.** [A script](../../test/bugs/push-waits-for-a-catalog-that-is-down.sh) shows it.
