# A change could land in another repository of the same name

**How it showed.** A repository is deleted and made again, and of a change's gateway and its queue's node, one has yet to hear of that. In a test the
queue landed the change in the other repository. If that one had the change already, the queue said so, though the repository that it was pushed to did not.
A model found it by reading.

**Cause.** A change named its repository to the queue by name alone.

**Fix.** It gives the id too, as a push that is forwarded to a branch owner does. A queue that knows another by that name fails the change, which then
goes on to the next queue, and last to its own gateway's.

**Cost.** A new field. An older node ignores it.

**Test.** `TestAChangeDoesNotLandInAnotherRepositoryOfTheSameName` in `internal/service/mergequeue`.
