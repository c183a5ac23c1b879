# Nodes that were started from slightly older folders deleted a newer pack in the bucket

**How it showed.** The nodes were started by mistake from a backup that was under 30 s older than the bucket. They
deleted the newer pack as an orphan, so the newer folders, once put back, had lost trunk.

**Cause.** The marker's serial number rose only by a timer, and not at all while the catalog group was down.

**Fix.** An upload counts only once the marker has been renewed after it. A backup from the moment between that and the
swap cannot be told from a power cut. So the marker is renewed again before the replaced packs are deleted, and until
then the newer folders can [make the pack again](bucket-loss-deletes-last-copies.md). Never to delete an orphan from
before a cold start would leak uploads at each power cut, and would not stop the older folders from compacting packs
that the newer ones name. An upload whose renewal fails is deleted at once. At first it was not, so every retry during
an outage of the catalog group left another orphan.

**Cost.** A write to the catalog and two requests for each upload. Uploads [share those writes](uploads-crowd-the-catalog.md), and
none ends while the catalog group is down.

**Test.** `aRestoredClusterDeletesNothing` and `anUnmarkedUploadLeavesNoOrphan` in `internal/store/packstore/s3`, and
`TestAPackThatTheBucketLosesSoonIsMadeAgainFromThoseThatItReplaced` in `internal/maintain`.

**Found by** the review of bd82da2.
