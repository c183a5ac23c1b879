# A read token's names filled half of a shard

**Found by** a model testing from outside.

**How it showed.** A token with no quota fetched by name under user names that it invented. Its names [were rationed only past half of the shard's quota](../names-in-the-log.md#what-is-left). Pushes went on.

**Cause.** Nothing knew how much a credential had. The leader counted only growth, and each new one from zero.

**Fix.** Once a shard has 1.5 GiB in use, its leader weighs each credential's names by a scan. Names have 3 GiB together, and a credential may add to its own only while it has less than is free of that.
So one takes under a fifth of the quota, a second half as much, and all together three eighths. Nothing new is stored. We had thought that it needed a stored total, and a way to raise a small bound.

**Cost.** An honest credential that reaches its share has its fetches by name refused, with the remedy, at 1.5 GiB a shard and not 4. A fleet of 45,000 users needs about 1. A large shard reads its names hourly, and at each election.
A leader of 0.5 does not weigh them, and a gateway of 0.5 goes on to the spare.

**Test.** `TestOneCredentialsNamesCannotTakeHalfOfAShard`, `TestGreedyCredentialsLeaveRoomForAnothersNames` and `TestTheSpareTakesNoNameForAHomeThatHasNoRoomForIt`.
