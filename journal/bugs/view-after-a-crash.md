# One node's crash took a branch that was just fetched by name out of the view

**How it showed.** After the crash the user's listing lacked the branch, and did not fail.

**Cause.** A fetch waited for one copy of what it added, and the others sat in the gateway's memory for up to 5 s. A
write that failed was passed over.

**Fix.** A fetch waits for a quorum of disks. It fails if that write does and the ref is unlisted.

**Cost.** A fetch by a token that can write waits for two calls and an fsync, where it waited for one call. Fetches
still share those calls.

**Test.** `test/scenarios/testdata/view-outlasts-a-crash.txtar`, and `TestAViewIsSeenWhicheverNodeHasDiedSince` in
`internal/store/index`.

**Found by** the review of bd82da2.
