# A pushed pack's cache was counted nowhere

- **Found by** the test of every route, at its first run.
- **How it showed.** A push of one large tree took 15 MiB of a node that allowed 6.
- **Cause.** Each pack may have 4 MiB of cache and 1 MiB of buffer for the asking, and over 800 long pushes can be open.
- **Fix.** The scanner counts both as they grow. See [one-allowance](../one-allowance.md).
- **Test.** `TestEveryRouteAndGitCommandChargesForWhatItMakesOfACommit` with `large-folder`.
- **Cost.** On a full node a push may wait while its pack arrives.
