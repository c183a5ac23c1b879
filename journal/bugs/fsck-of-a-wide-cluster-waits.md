# `fsck` kept no more packs under way on 24 nodes than on three

**How it showed.** In `twenty-four`, one check took 38 s after ten minutes of load, and 50 s after twelve. The limit is 90 s, and the repository grows for half an hour.

**Cause.** A pack's check is two round trips, which are long on full cores. Only 128 packs were checked at once, for the sake of a bucket's connections.

**Fix.** With no bucket, 512 packs are checked at once, and twice as many refs. At first that was 16 for each pack node. But three and nine nodes then
checked only 260 refs a second, with a twentieth of their CPU.

**Cost.** A check makes its calls faster, so pushes have more to compete with while it lasts.

**Test.** `TestNodesAreAskedForMorePacksAtOnceThanABucketIs` in `internal/maintain/fsck`.
