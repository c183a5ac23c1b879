# `recover` started from a member that had long been replaced, though its successor was up

**How it showed.** n3 died and n4 replaced it. In a later disaster the operator switched n3 on and asked it to recover.
Everything since n3's death was lost, though n4 had it.

**Cause.** `recover` and `status` asked only the members that the asked node's own copy of the catalog named.

**Fix.** Without a leader, both go by the latest copy that [a survey](recover-forgets-live-shard.md) finds. If none
of its members has the data, `recover` asks every node, so a former member is still the last resort.

**Cost.** `recover` waits 2 s for introductions while the catalog group has no leader.

**Test.** `TestARecoveryStartsFromAFormerMemberOnlyForWantOfItsSuccessor` in `internal/cluster/catalog`.

**Found by** the review of bd82da2.
