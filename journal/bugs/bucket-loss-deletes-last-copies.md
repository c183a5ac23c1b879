# Workers deleted the nodes' copies of history that the bucket had lost

**How it showed.** A branch moved to the bucket, which served the read-back and then lost the object. `fsck` marked the
pack as lost. The nodes still had the packs that it had replaced, and a grace period later a worker deleted them.

**Cause.** The pin of replaced packs expired by its age alone, and did not say what had taken their place.

**Fix.** The pin names its successor, if that is in the bucket, and stays until the successor has been read back again.
A lost successor is made again from the pin's packs, which are read in full first. To swap the old packs back in unread
was tried, and destroys a pack that is only absent for a while, if the old copies are gone.
A scan and the pin's expiry could make the pack at once, and leave an orphan, so a worker reads a pack back once at a time,
and looks at its line again before it makes it. At first it could not make a pack from several that went on past a cut, as
when the bucket loses both a trim and a compaction. It now copies the last of them up to the cut.

**Cost.** Each upload is downloaded once more. Replaced packs stay on the nodes while the bucket is out of order. Such a
pin is written in format 3, which an older binary refuses to read.

**Test.** `TestAPackThatTheBucketLosesSoonIsMadeAgainFromThoseThatItReplaced`,
`TestATrimmedPackThatTheBucketLosesSoonIsMadeAgain`, `TestALostPackIsMadeAgainOnlyOnce`,
`TestAPackIsMadeAgainThoughTheBucketLosesBothATrimAndACompaction` and
`TestAPackThatIsAbsentForAWhileIsNotGivenUpForPredecessorsThatAreGone` in `internal/maintain`.

**Found by** the review of bd82da2.
