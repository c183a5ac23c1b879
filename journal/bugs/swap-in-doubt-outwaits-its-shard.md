# A write through a node that had just been cut off took 8 s to fail, and not 4

- **Found by** a model testing from outside.
- **How it showed.** A write that began a second after the cut got its 504 after 8.3 s.
- **Cause.** The node still led the shard, so the swap waited 3 s for its commit. It was then sent again for 5 s more, though the store had given up on the shard meanwhile.
- **Fix.** The resends end when the store says that the shard is unavailable, and 4 s have passed since the first send.
- **Cost.** If a shard is away for between 4 and 8 s, a write that was in flight may now end as "outcome unknown", where it would have been resolved.
- **Test.** `TestASwapInDoubtGivesUpOnItsShardWhenTheStoreDoes`.
