# A node that was unsure of the time took refs out of views

**How it showed.** A node had heard only one other's clock, which was a day ahead. It listed 16 of a caller's 32 latest refs, and removed the others for
good. A ref that was deleted through it, and at once made again through another node, was left out too.

**Cause.** It aged a view's refs by the latest that the time might be. And it stamped a removal a day ahead, which outbid the write of a node
whose copy of the view was from a moment before.

**Fix.** Refs are aged by the earliest that the time may be, as everything else is. A deletion removes only what was certainly used before it began.

**Cost.** Such a node may show up to 128 refs where others show 16, and leaves a deleted ref for a later listing to remove.

**Test.** `TestANodeThatIsUnsureOfTheTimeTakesNothingOutOfAView` and the test after it, in `internal/service/advertise`.
