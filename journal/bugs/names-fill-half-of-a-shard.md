# A read token's names fill half of a shard

**Open.**

**Found by** a model testing from outside.

**How it shows.** A token with no quota fetches by name under user names that it invents. Its names [are rationed only past half of the shard's quota](../names-in-the-log.md#what-is-left). Pushes go on.

**Cause.** Nothing stores how much a credential has. The leader counts only growth, in memory.

**A way to fix it.** None was built. To ration from the start would not last, since each new leader counts from zero. And a fleet's credential needs about a gigabyte,
so one bound for all would still give a few tokens half. It takes a stored total for each credential, a small bound, and a way for an administrator to raise that.

**Test.** `TestOneCredentialsNamesCannotTakeHalfOfAShard`.
