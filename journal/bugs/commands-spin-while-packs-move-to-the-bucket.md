# Commands spun while packs moved to the bucket

**Found by** a model testing from outside. [An earlier fix](../late-requests.md) caused it, before any release.

**How it showed.** From 300 ms away, `settings set`, `repo create` and `quota set` got status 412 until the backlog had gone, and printed nothing.

**Cause.** The bucket's serial number shares their row of the catalog, and rises at each upload. The client asked again without a bound.

**Fix.** Only what operators write there outdates a premise, and a client tries eight at most.

**Tests.** `TestTheClustersBookkeepingOutdatesNoPremise`, `TestAWriteToWhatNeverRestsIsMadeInTheEnd`.
