# What the merge queue made counted against no quota

**How it showed.** A change of 120 small commits, forked before a folder grew wide, stored more than its sender's quota
for a day, and the next push was let in.

**Cause.** A change was charged for what it added to its own parents. The queue writes each commit's folders and merged files
again, and stores some of them whole.

**Fix.** The queue's node charges what a batch stored beyond what its changes brought, in proportion to what each one's
merges made. To return that in the answer would let a sender avoid it by hanging up.

**Cost.** A change has a new field. The sender's gateway learns of the charge from the tally, a second or two after the
credential's next push there.

**Test.** `TestWhatTheMergeQueueMakesCountsAgainstAQuota` in `internal/server/gateway`.
