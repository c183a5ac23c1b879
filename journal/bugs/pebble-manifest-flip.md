# Damage to Pebble's MANIFEST or log made a node delete its intact segments

**How it showed.** One bit of the MANIFEST was flipped, or the MANIFEST or a log was cut short, or the MANIFEST's marker
went missing. The node started, and five seconds later removed the segments. A lone node lost those pushes.

**Cause.** Pebble takes such damage for the end of the file, and opens without some tables. The node took its index for
whole if that had one key, which the log brought back. Segments that no entry named then looked like garbage.

**Fix.** Each change of the index also writes a checksum of the set of its names, and a start compares the two. If they
differ, or an entry names a segment that is gone, the segments are salvaged before any is removed. Salvage now replaces
damaged entries too. To verify the MANIFEST's records is not enough, since a file that is cut between two records is
well formed.

**Cost.** A lookup and one more key in each write of the index. A folder that has no such checksum yet is salvaged once.

**Test.** `TestNoHarmToPebblesOwnFilesCostsALoneNodeAPack` and `TestAPackIsFoundAgainIfTheIndexForgetsThatItMoved` in
`internal/store/packstore/nodes`.

**Found by** the review of bd82da2.
