# `fsck` kept no more packs under way on 24 nodes than on three

**How it showed.** In `twenty-four`, one check took 38 s after ten minutes of load, and 50 s after twelve. The limit is 90 s, and the repository grows for half an hour.

**Cause.** A pack's check is two round trips, which are long on full cores. Only 128 packs were checked at once, for the sake of a bucket's connections.

**Fix.** With no bucket, 16 packs are checked at once for each pack node, from 128 up to 512, and twice as many refs.

**Cost.** On over eight pack nodes, a check makes its calls faster, so pushes have more to compete with while it lasts.

**Test.** `TestALargeClusterIsAskedForMorePacksAtOnceButABucketIsNot` in `internal/maintain/fsck`.
