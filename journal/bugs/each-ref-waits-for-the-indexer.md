# Each ref of a push waited for the indexer by itself

**How it showed.** With tiny limits, on a machine with five times more work than cores, pushes of three or four refs took 31 s and over 60 s
while nodes joined. That broke the fault checker's rule `gentle` in two runs of four.

**Cause.** The indexer was 10 to 25 s behind, and a commit that is not found is missing only once the indexer has caught up. That a wait had been
made was remembered by a `Reader`, and a push has one for each ref and each attempt.

**Fix.** A push's readers share one outcome, whether it is success or failure.

**Test.** `TestAPushOfSeveralRefsWaitsForTheIndexerOnce` in `internal/service/push`: four waits before, and one now.
