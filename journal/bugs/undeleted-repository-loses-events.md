# An undeleted repository lost events

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** The last pushes before a deletion never reached the webhooks once it was undone, and no gap was sent.
- **Cause.** The feed passed over every hidden repository, and its cursor moved on.
- **Fix.** It now passes over only those being purged or restored.
- **Test.** `TestEventsThatTheFeedFindsAfterADeletionComeOnceThatIsUndone`.
- **Cost.** A deleted repository's last events wait in its outboxes.
