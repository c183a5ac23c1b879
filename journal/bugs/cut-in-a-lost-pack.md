# Dropped history stayed within reach if the cut fell in a lost pack

**How it showed.** Trunk was forced back to remove a secret, while a branch borrowed part of a lost pack of its old line. Two grace
periods later, a thin delta still gave out the secret, which was in a later pack.

**Cause.** To hide a line's end, a worker read what the last visible root needs. That root was lost, so nothing was hidden.

**Fix.** If refs reach all up to the cut, the worker goes by what they borrow, and the pack can then be mended from a clone that lacks
the dropped history. Otherwise it hides what follows the lost pack, and keeps that for the mend to read.

That left the line borrowing all that it had, and a push could reach a hidden base by way of it. So a push takes no hidden
position on the word of a line that has lost a pack.

**Cost.** None.

**Test.** `TestDroppedHistoryIsHiddenThoughTheCutFallsInALostPack` and `TestALostPackKeepsNoDroppedBaseWithinReach` in `internal/maintain`.
