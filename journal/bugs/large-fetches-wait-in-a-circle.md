# Four large fetches of one credential waited for each other

**How it showed.** Two had the credential's permits for huge kept memory, and waited to be planners. Two were its
planners, and waited for that memory. After a minute one failed as "overloaded", on an idle node.

**Cause.** The gateway keeps a request's ids before it is planned, and a planner kept memory for its offsets, its spill
and its checkout before it gave up its place.

**Fix.** A large planner only notes what it keeps, and pays once it has given up its place.

**Cost.** A finished plan may wait for its permit with a few MiB that are not yet charged.

**Test.** `TestAFetchThatWaitsForMemoryIsNoLongerAPlanner` in `internal/service/fetch`.

**Found by** the review of bd82da2.
