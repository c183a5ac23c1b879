# A game of the simulation crashed in Go's collector

- **Found by** a run of the whole suite on a busy machine: "gcBgMarkWorker: mode not set".
- **A wrong guess.** We blamed Go, since a game goes from four threads to one.
- **Cause.** Our own edit of Go's scheduler made a call after every wait, and a call may be preempted. A worker of the collector must not be as it wakes:
  a spare worker, left from the four threads, then ran in its place and cleared its mode.
- **Fix.** Only the goroutines of a simulated process make that call.
- **Shown by** a small program, with a pause of 30 ms put before the call. It crashed in three runs of three, and in none of three with the fix. No test keeps that.
