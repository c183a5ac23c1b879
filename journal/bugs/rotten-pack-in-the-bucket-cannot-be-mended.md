# A pack that had rotted in the bucket could not be mended

**Found by** a model testing 065f5527 from outside.

**How it showed.** MinIO ended every download at the rotten byte. Clones failed, `status` said healthy, and `mend` sent nothing.

**Cause.** Only a missing object or wrong bytes counted as a loss, and an engine that checks its disks never serves wrong bytes.

**Fix.** A pack is damaged if even a request for that one byte breaks off, while the marker can be downloaded. An engine may instead answer 5xx for the one object. That may be an outage, so at first only an operator's `mend` marked such a pack. [That was too little](push-rests-on-a-pack-that-the-bucket-refuses.md).

**Test.** `TestAPackIsBlamedOnlyWhileTheBucketServesItsMarker`.

**Cost.** Up to three small requests after such a failed read. A wrong mark refuses pushes until the pack is read again.
