# A push that copied a long history made a call for each commit, and held up the cluster's health

**How it showed.** In the fault runs, some pushes to the repository whose trunk is forced took 30 to 60 s, and rebuilds waited for their write leases.

**Cause.** It was no hang. With tiny limits a forced trunk soon runs out of bases, so a push may copy hundreds of commits, and more as the cluster ages.
For each of those, the plan asked a shard again whether the line that has it still had a ref. If that shard was down, each question took a timeout.
The copy then read object after object from other nodes, all under a write lease, though the pack had sent no node anything.

**Fix.** A build asks about each line once. One that copies gathers its pack on the gateway, and begins the pending pack afterwards.

**Cost.** Such a build takes up to 32 MiB more of scratch space, and sends nothing until it has read that much. Past that, or on a full disk,
it holds its lease as before. The copy itself still takes time in proportion to its length.

**Test.** `TestAPushReadsNoRecordForEachCommitThatItCopies` and `TestAPushReadsWhatItCopiesBeforeItBeginsItsPack` in `internal/service/push`.
