# A dead outbox repeated and stopped other events

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** While one outbox's shard was down, other events came up to 39 times, and later ones not at all.
- **Cause.** One failed append failed the whole batch, which was offered again with all that had come since.
- **Fix.** Each outbox has a queue in the feed's backlog. See [the decision](../webhooks-apart.md).
- **Test.** `TestWorkThatIsOwedHoldsUpNoOtherAndOutlastsItsLeader`.
- **Cost.** Up to 32 MiB for each shard that a node leads. Past that, or behind a slot that has moved, the shard's later events wait for the outage to end.
