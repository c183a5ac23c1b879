# A log file that could not be made in advance ended the process later

**Who found it.** A model that read 065f5527. It was reproduced in a test, by a folder in the file's place.

**How it showed.** The node panicked with "failed to save Raft hard state and entries", 16 MiB of log after the failure.

**Cause.** etcd makes the next file of its log in advance. If the disk is full at that moment, it keeps the error until the file is needed, and then ends the process.

**Fix.** A member that cannot write its log falls silent and rejoins, as one that cannot keep its sideloads does. An I/O error still ends the process.

**Cost.** None.

**Test.** `TestAMemberThatCouldNotMakeItsNextLogFileStartsAgainAndNotItsProcess`.

The test once gave up waiting for the restart, under the race detector on a busy machine. A lost interrupt or a hung stop was suspected, but sampled stacks showed the member steadily reading its log.
The restart took about 40 s beside the package's other tests, and 3 s alone at the same load, with two thirds of that run's CPU time in the detector. So the test now runs alone, with the same data, checks and limits.
