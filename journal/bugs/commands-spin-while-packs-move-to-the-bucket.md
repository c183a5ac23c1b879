# Commands spin while packs move to the bucket

**Found by** a model testing from outside.

**How it showed.** On three nodes with a backlog for the bucket, `settings set`, `repo create` and `quota set` had not ended after 20 s, from 300 ms away. From 80 ms they took 1 to 8 s. 0.5 does not have this.

**Cause.** A [premise](../late-requests.md) holds only while the rows that an edit replaces are not written. Those commands share a row with `BucketSerial`, which rises after every upload, and the client asks again with no bound.

**Still open.** No fix has been tried. The cluster's own bookkeeping should not count as a write.

**Test.** [The script](../../test/bugs/commands-spin-while-packs-move-to-the-bucket.sh).
