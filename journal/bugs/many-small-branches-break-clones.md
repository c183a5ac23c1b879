# One confined token's 2,100 small branches made every plain clone fail

**How it showed.** Each branch had 4,090 tiny files. They were too few refs to be unlisted, and everyone's clone failed
with "this fetch is too large to plan at once".

**Cause.** That of [the wide mirror](wide-mirror-refused.md): a fetch could remember only 8 Mi ids.

**Fix.** The same. To count objects toward a crowd would have left the mirror refused.

**Cost.** The same.

**Test.** `TestAMirrorMayHaveMoreIDsThanFitInMemory` in `internal/service/fetch`.

**Found by** the review of bd82da2.
