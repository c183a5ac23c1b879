# A branch that was pushed while one node was paused was left out of its pusher's listings

**How it showed.** After the pause, and a restart of the gateway, the cluster was healthy and `git fetch --prune`
dropped the branch. That lasted for up to an hour.

**Cause.** A view was read from its first replica alone, and only the writer's memory knew what that replica had missed.
A read that failed was passed over.

**Fix.** A [view](../views.md) is written to a quorum of disks and read from a quorum. A fetch's
listing waits for every healthy replica, and fails without a quorum. A push whose unlisted ref could not be added is not
acknowledged. Demotion, and the consistency `One`, are gone. With `trust-disks` an intact node's index counts after a
restart, as its groups do.

**Cost.** An advertisement makes two reads of the index and a fetch's listing three, where each made one. A writer's
listing of all branches fails while two of its view's three replicas are down. [A miss remained
possible](view-with-every-copy-down.md) after four faults.

**Test.** `TestAViewIsSeenThoughAnOwnerMissedItAndItsWriterIsGone` and the tests beside it in `internal/store/index`,
and `TestWithoutAQuorumOnlyWhatNeedsTheViewFails` in `internal/service/advertise`.

**Found by** the review of bd82da2.
