# A pack that was marked as lost for a while dropped waiting changes

**Found by** a model reading the fixes. A test of the queue showed it.

**How it showed.** A branch was force-pushed while changes waited, and a pack of what that took off was marked as lost. Every such change was dropped, even one that had nothing to do with it.

**Cause.** The queue took the mark to mean that the history could never be read. But an outage of part of a bucket can set it, and a mend can take it off.

**Fix.** The change sits the round out, as any does that cannot be read.

**Test.** `TestAPassingLossOfWhatWasForcedOffDecidesNoChange`.

**Cost.** If the loss lasts, the change waits until the pack is mended, the former line is reclaimed, or its author withdraws it.
