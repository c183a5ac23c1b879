# Former members that nothing can reach resume an old group

**How it showed.** A group has moved to other nodes, by a recovery or by replacements. Two of its old members start with
disks from before that, and the third with an empty folder, while every present member is off or cut off. They resume the old
group, serve old refs, and take pushes that the real group never has. A present member that then finds their leader
joins it. Two old disks are enough if both are from when `trust-disks` was on, as a removed node's and a restored one's can be.

**Cause.** The only word of the move is on disks that are emptied, rolled back or out of reach.

**Why no node can tell.** A member acts on its disk and on the messages that it gets. Each row has two pasts that leave the same bytes on
every disk within reach, and in which nothing else answers. So any rule, and any new thing that it stores, acts alike in both.

| Within reach | In this past it must resume | In this past it must not |
|---|---|---|
| B and C as of time *t*, and A empty | The power failed at *t*, and A's disk was lost. | B and C stopped at *t*. The group was recovered from A and moved, and A was emptied. |
| A and C as of *t*, with `trust-disks` on | The power failed at *t*, and B is dead. | C stopped at *t*, and was replaced. A was put back from a snapshot taken at *t*. |

The middle column was two promises: a minority may come back empty with no operator, and `trust-disks` lets a majority resume. No
clock helps, since a power cut may last as long as a move. A mark that a copy would lack, such as an inode's number, does not
outlast a snapshot of the device, and does nothing for the first row. Only a witness outside the group's disks would do: an
operator at every such start, which breaks those promises, or a service that Coppice does not have.

**Fix.** The first row now [waits for `coppice resume`](../waiting-for-an-operator.md). The second is the stated price of `trust-disks`.
There what can be done [is done](old-majority-resumes.md): the present members keep calling, [with or without a
leader](waiting-members-unheard.md), the old ones wait a moment for that, and after a recovery they [stop when the two meet](survivor-joins-the-old-group.md).
Whichever history gives way is [set aside, and not deleted](forgetful-group-deletes-a-disk.md).

**What `resume` cannot know.** The operator's word can be wrong too. C is dead, and A and B have disks as of *t*. Either the power failed at *t*, or B stopped then, A and C took
more pushes, and A was put back from a snapshot. In the second past those pushes are on no disk within reach, so nothing could keep them. The most that a rule could do is refuse, and
`resume` does if any running node remembers a later revision. If none does, the two pasts are the same bytes, and to refuse both would leave no way on from a power cut that takes a machine.

**What was tried.** After replacements alone, a present member's disk names a member of whom the old leader has never heard. If the member kept its
disk on that evidence, the real group's pushes need not be set aside. Two forms were built and run on the second row, and both were undone:

| The old leader | What followed |
|---|---|
| Refuses the member | The old group served on, with 3 of the real group's 8 writes. When its nodes restarted, the member resumed beside them, and two members of one group served different data. |
| Refuses it, and stops | In three runs of four, the old disk was elected again and again, nothing served, and the group did not count as stuck. In the fourth, Raft joined the two logs: all 8 writes, and 19 of the old group's 30. |

The two histories share their member IDs, their lineage and even their terms, so Raft takes one log for the other. To join the old leader at least
puts the member's log out of Raft's reach, and keeps it whole.

A third form was built to avoid that, and undone too. It had **both sides record the split on disk**, as a recovery does. A leader stopped if one of
its own voters named a member of whom it had never heard, and both wrote down that member's ID. So did any other member that heard of it. None of them started
again until an operator had stopped one side and recovered the other, and `coppice status` named the two sides. A voter's node kept its copy of the catalog meanwhile.
The two logs were never joined. These runs used real processes. In the second row above, B is the present member that the old group counts, and D is C's successor.

| Run | What followed |
|---|---|
| B returns before D. | Every group stopped. Once the old side was stopped and the cluster recovered, it had the real group's push and repository, in 3 runs of 3. |
| D returns first, and has a push that B lacks. | No leader counts D, so it set its data aside and followed the old catalog before B could stop anything. The recovery lost the push, in the one run. |
| D returns first, or with B, and the old catalog has had more changes. | D had taken the old catalog's copy, which was the latest, so the recovery of the real side chose it. A repository of the real cluster was gone, in 3 runs of 4. |
| **No old group.** The whole cluster is [restored from a backup](../../docs/operators/backups.md#disk-snapshots), and takes a push. Later one node is put back from a snapshot, which was taken between the backup and the restore, after a replacement. | That one disk stopped every group of a healthy cluster, in 2 runs of 2. Without the change it sets its data aside and joins, in 2 runs of 2. |

The last run breaks the promise that any one disk may come back old, and it uses no `trust-disks`. There too the leader's history is a backup and
what followed, and its voter names a member that it never had. To have D stop the old group as well would be worse: after any restore, a machine that had joined
since the backup would stop the cluster. A leader could note that it resumed on trust without some voter, and stop only for that one. That would
spare the last run, but leave the two before it as they are. And whichever side is kept, the other's pushes are lost.

**Cost.** One command, if a disk is lost while its group has no leader.

**How it ended.** The missing member's return used to delete its pushes, or join the two histories. Now [the group stops, and keeps both](../forks.md). That holds in the second row too.
A start on trust jumps to terms of its own, which is what the three forms above lacked, and a restore of every node makes no jump, and so stops nothing.
Nodes also store what they have seen of each shard. What is left is a limit, and [its two pasts are there](../forks.md#what-no-node-can-tell).

**Test.** `TestMembersThatNothingCanTellOfARecoveryDoNotResume` and `TestAMemberThatHasWhatAResumeLostStopsTheGroupUntilAnOperatorChooses` in `internal/cluster/etcdgroup`. For the second row,
`TestAGroupThatHasForgottenAMemberHasNoDiskDeleted`. `TestAResumeOnAnOldDiskServesEveryAcknowledgedWrite` is expected to fail.
