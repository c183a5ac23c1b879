# A lost pack that was larger than one push could not be mended

**How it showed.** `coppice mend` said "push fewer commits at a time". If the pack was trunk's, every push stayed refused.

**Cause.** A gap is filled by one upload, which was held to a push's limits of 16 GiB and 4 million objects. Merges make packs of up to 64 GiB.

**Fix.** An upload for a mend or a salvage is exempt from those two limits, and from the budget for indexes that pushes share.

**Cost.** The gateway needs about 100 bytes of memory for each object of the gap. The bytes overflow to the pack nodes, as a push's do.

**Test.** `TestAPackLargerThanAnyPushIsMended` in `internal/maintain/mend/mend_test.go`, which shrinks the limits. No pack of that size has been mended.

**Found by** asking what one lost extent of a full-sized trunk would cost.
