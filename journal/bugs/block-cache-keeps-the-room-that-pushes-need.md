# Caches kept the room that pushes needed

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** After a clone from the bucket, nodes with no packs refused every push of over 1 MiB until they restarted.
- **Cause.** Both disk caches grew to the very point at which large writes stop, and never shrank.
- **Fix.** Both are a `space.CacheFile`. It stops a reserve short of that point, and `space.Check` empties it half a reserve short.
- **Test.** `TestACacheMakesWayForAWrite`.
- **Cost.** A nearly full disk has no cache. Each write to a cache measures the disk, where one in each MiB did.
