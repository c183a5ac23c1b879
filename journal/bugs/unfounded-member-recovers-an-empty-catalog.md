# A member that missed the founding recovered an empty catalog

- **Found by** `TestTheCatalogIsRecoveredFromTheLatestCopyOnAnyNode`, once, on a busy machine.
- **How it showed.** After the recovery, the node said that the catalog group belongs to another cluster.
- **Cause.** The survivor's member had stopped before it stored the founding, though its node had a copy of the catalog. The survey for the latest
  copy began from the member's rows. Those name no cluster, so every copy passed for a stranger's.
- **Fix.** Such a survey begins from the node's own copy.
- **Cost.** None.
- **Test.** `TestAMemberThatMissedTheFoundingRecoversTheCatalogFromItsNodesCopy`.
