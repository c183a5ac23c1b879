# An import refused what a named mirror had forced

**Found by** a model testing from outside.

**How it showed.** The old server wound a branch back, a mirror with `--as` followed, and the server restored it. An import then said that the commit "was forced off here".

**Cause.** The import knew a mirror's entries in the ref log only by the default name.

**Fix.** Such a mirror notes its name among the agreements. The log has no room for the push's mark, and an administrator's `-o lenient` has that mark too.

**Cost.** One more listing in a named mirror's round that moves a ref, and for each branch that an import would refuse.

**Later.** That left a mirror with another writer's token than the import. To take any writer's word would let one have an import undo a stranger's force-push, and so would the word of the pusher's
own credential, whose minted tokens share its name. So a writer's mirror notes each branch that it forces, and its word counts for that branch alone. It could push there as `mirror` anyway.

**Still open** for what was forced before those notes, or before a restore or a recovery, and for a branch that such a mirror deleted and made again.

**Test.** `import-after-a-named-mirror.txtar`.
