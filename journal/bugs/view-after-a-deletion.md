# A branch that was deleted and at once pushed again was left out of its pusher's listings

**How it showed.** Behind a load balancer, with no fault, if the two pushes came within a second.

**Cause.** A gateway skipped the write because its copy of the view still had the ref, which another gateway had since
removed.

**Fix.** A creation and a fetch by name always write. An update skips the write only if a quorum has just shown the ref
as the view's latest. A deletion removes the ref once it has succeeded, and spares a later use. It
then waits until the removal is 100 ms old, or a node whose clock was behind would stamp the new ref earlier than that.

**Cost.** A deletion reads and writes the view after its swap, which is two trips more. A user who alternates between
branches writes the view at each push. A deletion that closely follows a use of its ref waits up to 100 ms.

**Test.** `TestARefThatIsDeletedAndMadeAgainIsInTheView` and
`TestARefThatIsMadeAgainByASlowerClockIsInTheView` in `internal/service/advertise`.

**Found by** the review of bd82da2.
