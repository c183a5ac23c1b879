# Garbage on its way out cost more undo

- **Found by** a model that was fixing other bugs, in an existing test.
- **How it showed.** `TestUndoStaysWhileThereIsRoomAndThenTheHeaviestLosesItsOldest` failed in 3 of 150 runs on 065f5527: more was forfeited than the disk needed.
- **Cause.** A pin goes before its packs. A choice that fell between the two took those packs for live data.
- **Fix.** The bytes that records name are summed in a scan of their own, after the pins are weighed and before the disks are measured.
- **Test.** `TestGarbageThatIsOnItsWayOutDoesNotPassForLiveData`.
- **Cost.** A turn that chooses anything scans every record twice.
