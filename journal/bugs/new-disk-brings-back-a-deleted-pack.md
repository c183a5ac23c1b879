# A new disk brought back the first pack to be deleted

**Found by** `TestADiskPutsOffDeletingASideloadThatIsHeld`, which failed 33 times in 200 on a starved machine.

**How it showed.** A pack that had been deleted was there again. A scan would have deleted it a second time, so it cost only room.

**Cause.** A new disk has no mark of how far its segments are indexed. It took that for a lost index, and salvaged in the background.
By then it could have stored a pack, and deleted it.

**Fix.** A disk with no segments has nothing to salvage. It cost nothing.

**Test.** The same one, which then passed 200 times.
