# `can-stop` overlooked a gateway's cut link to a pack node

- **Found by** a model testing the fixes from outside. e99f7e1b caused it.
- **How it showed.** With four pack nodes in three zones, a gateway could not call one zone's. `can-stop` agreed to stop another zone's, and every push through that gateway then failed.
- **Cause.** A node that answers through others counts as ready, and so it counted as taking every gateway's packs.
- **Fix.** Each gateway with a known cut must be left enough nodes that it can call.
- **Test.** `TestAStopLeavesEachGatewayEnoughPackNodesThatItCanCall`.
- **Cost.** None.
