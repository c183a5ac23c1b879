# A push was refused if a ref whose objects it left out had just gone

**How it showed.** A push left out a blob that only another branch had, as a shallow client does after a cherry-pick. That branch was
deleted or forced between the advertisement and the push, which was refused for a missing object. Git's own server takes it.

**Cause.** The push looked for the blob on the refs as they were by then, and not in their pins.

**Fix.** Before it refuses, a push looks on the 256 lines that were left most lately. It chooses those among 4,096 pins, and if there are
more, among the pins of the refs that the caller is shown too.

**Cost.** A push that really lacks an object, or has a malformed one, lists pins before it is refused.

**Test.** `TestAPushMayLeaveOutWhatARefHadUntilAMomentAgo` in `internal/service/push`.
