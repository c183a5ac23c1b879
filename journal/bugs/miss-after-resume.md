# The index waited for a dead replica

**How it showed.** After a power cut and `coppice resume` with one zone dead, every miss by id ended in "try again", and a version 0
`--unshallow` failed.

**Cause.** A node that had started did not count towards a read's majority until it had heard from every other replica, since its disk
might be old. Any restart beside a dead node had that effect on the partitions that the two shared.

**Fix.** It waits only two seconds for a replica that is down. Its answers cancel the witnesses that it had on catching up with the rest, so the first
miss has the index derived again. If the replica returns first, the old witnesses stand. [Gaps](stale-survivor-keeps-its-witness.md) later replaced witnesses.

| Other option | Why not |
|---|---|
| `resume` tells each index to trust its disk (c2a3b31d, now removed) | It left out `recover`, an empty disk, and a restart that stops no group. |
| Only remove the wait | The survivor may have the witness and have missed an entry, which gives a false "not our ref". |
| Give up on a replica at once | Nodes that start together briefly take each other for down, and cancelled sound witnesses. |
| Store the cancellations | Every restart beside an absent node would cost a rescan, even with no miss meanwhile. |

**Cost.** Up to one rescan for each such start. Notes that cannot be derived, such as hints and version 0's boundaries, read as absent if they were
only on the dead node and on a disk that came back old.

**Test.** `TestAWipedNodeGetsWhatOnlyAnAbsentOneHadOnceThatIsBack` and
`TestANodeThatStartsWithoutTheThirdOpensAGapUnlessItsDiskIsTrusted` in `internal/store/index`, and
`TestAfterAPowerCutThatTakesAMachineOneCommandResumesTheCluster` in `test/operations`.

**Found by** the check of the promises, seed 310.
