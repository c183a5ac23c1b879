# Under load, a fetch of an id that does not exist could be starved for ever

**How it showed.** In a fault run with some thousands of refs, such fetches waited for a median of 52 s.

**Cause.** A shared search gave up after 30 s. Its waiters then each searched alone, or were refused, and the next
shared search began again.

**Fix.** A shared search runs for as long as any request waits for it. It is still bounded by the number of records that
one search reads.

**Cost.** None.

**Test.** `TestASharedSearchRunsToItsEndHoweverSlowItIs` in `internal/service/fetch`.
