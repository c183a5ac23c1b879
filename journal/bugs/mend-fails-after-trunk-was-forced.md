# A trunk that was once force-pushed could not be mended

**How it showed.** Mending from a complete clone failed each time with "the server has lost part of this history", and
named the pack that it was to rebuild.

**Cause.** A delta notes the position of its base, and not the line. The search for the base tried that position on
every line, and failed on one where it was lost.

**Fix.** The position is only advice, so it is not tried in a lost pack.

**Cost.** None.

**Test.** `TestATrunkThatWasOnceForcedIsMended` in `internal/maintain/mend`.

**Found by** the review of bd82da2.
