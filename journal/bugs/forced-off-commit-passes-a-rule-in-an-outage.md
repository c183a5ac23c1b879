# A forced-off commit passed a rule in an outage

- **Found by** a model testing c794797d from outside.
- **How it showed.** While trunk's shard was cut off, new branches took a commit that trunk had lost.
- **Cause.** After 250 ms, an old record of trunk was taken for the truth.
- **Fix.** A trunk that can be forced, or that a mirror last wrote, must be read. To protect trunk again voids its cached records, as a purge does.
- **Test.** `TestATrunkThatMayHaveBeenForcedExcusesNothingUnread`, `TestToProtectTrunkAgainVoidsWhatWasCachedOfIt`.
- **Cost.** With an enforced rule and such a trunk, a push that builds on trunk fails while trunk's shard is down.
