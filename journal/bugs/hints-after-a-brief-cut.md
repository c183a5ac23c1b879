# A listing that outlasted a brief cut lacked a ref that had just been fetched by name

**How it showed.** `test/promises/check --seed 501 --minutes 6` broke `hinted` once in 1,400 listings, during `flap`. A `git fetch --prune` would have
removed that tracking ref until the next fetch.

**Cause.** The listing's node was cut off for 0.7 s of it, and had missed the hint. The index gives up on nodes that seem down after 100 ms, and a read of
the shards waits for seconds. So the hints came from this node alone, and the rest of the listing from after the cut. Neither wait was new.

**Fix.** If no quorum of the index has answered, and the shards have not either, the listing waits for the shards and then reads the hints once more.
While only the index is away, nothing is read twice. No request fails for a hint, as before.

**Test.** `TestAListingThatOutlastsACutHasItsHints`.
