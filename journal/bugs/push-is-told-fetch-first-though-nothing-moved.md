# A push was told "fetch first", though nothing had moved

**Found by** a model testing 065f5527 from outside.

**How it showed.** One node could not call three others while it advertised. A forced push through it was then refused as stale.

**Cause.** A ref that could not be read was shown with the id `ffff…f`. Git refuses a plain push from that by itself, and the server took a forced one for the loser of a race.

**Fix.** The node reads such a ref through another gateway. If none can, an update from that id is told to try again.
Git's own refusal remains [while the shard is really down](dead-shard-is-told-fetch-first.md).

**Cost.** While a shard is down, each gateway probes it through up to three peers as well as directly.

**Test.** `TestARefThatOnlyThisNodeCannotReadIsShownAtItsTip`, `TestAPushFromAnIDThatStoodInForATipIsNotCalledStale` and `TestANodeThatCannotReachAShardLearnsWhatItCan`.
