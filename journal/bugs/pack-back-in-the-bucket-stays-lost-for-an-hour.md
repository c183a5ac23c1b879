# A pack that was back in the bucket stayed lost for an hour

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** Pushes were refused for a lost pack long after its object had returned.
- **Cause.** Only the bucket's scan looked at such a pack again, once in a grace period.
- **Fix.** The shard scan hands those records to a loop of their own, which reads the packs back.
- **Test.** `TestAPackThatIsBackInTheBucketIsFoundAfterTheNextShardScan`.
- **Cost.** A request to the bucket for each lost pack, after each shard scan.
