# A recovered node that returns undoes every write since a `resume`

**How it shows.** A group is recovered from A, which is then switched off. B and C know nothing of that. They are resumed, and acknowledge
pushes. When A returns they set their data aside and copy A's, and no one is asked. The two should be rivals, and wait for `recover --keep`.

**Cause.** `resume` [left no trace](../waiting-for-an-operator.md), so A's history still seemed to descend from that of B and C.

| Option | Result |
|---|---|
| `resume` adds an id to the lineage | Not built. An id belongs to a recovery epoch, so the absent minority would be copied afresh, and the catalog would leap. A member that returns through Raft alone would lack the id, and a recovery from it would be a rival. |
| **`resume` notes its first term, and a recovery the last term that it knew of** | Chosen. A recovery that knew of less is a rival. Within one history the notes are not compared, so the minority rejoins as before. |

**Fix.** Each member keeps those terms in the file `reached`, and an admission passes them on. A folder without the file has seen no resume.
The catalog needed a change too: the recovered side's copy has leapt, and so seems to descend from the resumed side's, whichever `--keep` names.

At first only the command noted its term, so with `trust-disks`, where no one runs it, the recovery still superseded five writes of eight.
Now the note belongs to the start: any member that starts without a leader first has a majority note the term. If members are missing, the
note passes every earlier one, since a missing member may share the note of a restart that never came to an election.

**The price.** A restart is a rival even if it acknowledged nothing, which costs the operator one command. Members that never stopped, and
ran on beyond a partition, note nothing: what only they hold is what `recover --accept-loss` gave up.

**Tests.** `TestAResumedGroupIsARivalOfARecoveryThatItMissed` and `TestARecoveryAfterAResumeIsNoRival` in `internal/cluster/etcdgroup`;
`TestOneCommandChoosesBetweenAResumeAndARecovery` in `test/operations`.
