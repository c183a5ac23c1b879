# A snapshot that could not fit kept taking the room

**Who found it.** A model that read 065f5527. It was reproduced in a test.

**How it showed.** Trunk's snapshot was written until the disks refused it, and begun again within a minute, for ever. Each try takes the room that large pushes need.

**Cause.** It rested as long after that failure as after a success.

**Fix.** It rests 60 times as long as the try took, up to an hour. It must try again, since only a try shows its size.

**Cost.** After space is added, the snapshot may come an hour later. Shallow clones are slower until then.

**Test.** `TestASnapshotThatCannotFitSeldomTakesTheRoomAndIsMadeOnceThereIsSome`.
