# Former members that nothing can reach resume an old group (open)

**How it showed.** A group has moved to other nodes, by a recovery or by replacements. Two of its old members start with
disks from before that, and the third with an empty folder, while every present member is off or cut off. They resume the old
group, serve old refs, and take pushes that the real group never has. A present member that then finds their leader
joins it. Two old disks are enough if both are from when `trust-disks` was on, as a removed node's and a restored one's can be.

**Cause.** Their disks and reports are exactly those of a group in which one disk was emptied during a power cut, or of a group
that trusts disks and has lost a member. The only
word of the move was on the disk that was emptied.

**Fix.** This is open. No rule can tell the two apart, and the second must resume by itself. What can be done [is
done](bug-old-majority-resumes.md): the present members keep calling, [with or without a leader](bug-waiting-members-unheard.md), the old ones wait a moment for that, and after a
recovery they stop when the two meet. To need an operator whenever a voter is empty would close it, and break the promise
that a node may come back with an empty disk.

**Cost.** None.

**Test.** `TestMembersThatNothingCanTellOfARecoveryDoNotResume` and
`TestAFormerMemberAndAnOldDiskThatNothingCanReachDoNotResumeOnTrust` in `internal/cluster/etcdgroup/former_test.go`, which are
expected to fail.
