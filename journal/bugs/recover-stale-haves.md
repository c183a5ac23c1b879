# What `recover` had lost of trunk could not be pushed again by a caller who had fetched it

**How it showed.** The push was refused every time with "missing necessary objects", though the clone was complete.

**Cause.** The index remembers each trunk commit that a caller was served, by its line. The recovered trunk had the same
line, so the lost commit was advertised as a ".have".

**Fix.** Served commits are not shown while trunk's line is from before [the fence](recover-reuses-positions.md).
The next line does not match their notes.

**Cost.** A caller may upload a little more, until it next fetches from the new line.

**Test.** `TestWhatARecoveryLostFromTrunkCanBePushedAndLandedAgain` in `test/operations`.

**Found by** the review of bd82da2.
