# Cut-off nodes served purged trunk for two minutes

- **Found by** a model testing c794797d from outside.
- **How it showed.** A node that reached neither trunk's shard nor its standby copy served purged commits after 70 s.
- **Cause.** A cached record served by itself for the readers' grace.
- **Fix.** It notes the count of purges, and is void once that rises. A purge renews the standby copies first.
- **Test.** `TestACopyFromBeforeAPurgeDoesNotServeInAnOutage`.
- **Cost.** One read of each shared line for each node and purge.
