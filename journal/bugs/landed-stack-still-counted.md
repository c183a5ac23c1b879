# The merge queue refused one commit on top of 1,000 that it had landed

**How it showed.** An author landed from one working branch, and never rebased it. After 1,000 commits had landed as copies, the next was refused as
"1001". A model testing the core found it.

**Cause.** The gateway counted all the commits that the branch lacks. Only the queue knows which of them have landed as copies.

**Fix.** The queue counts the commits that are still to land. The gateway bounds all that it sends at 10,000, since the queue must look each one up (I7).
Past that, the refusal says to rebase.

**Cost.** A change of 1,001 to 10,000 new commits goes to the queue before it is refused, and spends its own allowance there.

**Test.** `TestCommitsThatHaveLandedDoNotCountTowardsTheLengthOfAChange` in `internal/service/mergequeue`.
