# A power cut while a member was being removed left its group down, and `recover` refused it

**How it showed.** A group of one was being moved from A to B. B's disk stalled as it removed A, and the power was cut. With both
disks sound the group never resumed, and did not count as stuck.

**Cause.** A had applied its own removal, and so did not start. B had the entry but not that it was committed, so it needed A's vote.

**Fix.** A leader tells a member that it is removing of no commit that it has not applied itself. A later leader does not know to do
that, if one is elected in mid-removal. So a member that has applied its own removal also reports the entry's term and index. Another
that still counts it, and has that very entry, notes in its log that it is committed, and restarts to do so if it is running with no leader.
If none has the entry, the group counts as stuck. `test/model` finds that safe, and unsafe by the index alone.

**Cost.** A report has one more field.

**Test.** `TestAGroupResumesAfterAPowerCutInTheRemovalOfAMember`, `TestAGroupResumesAfterAPowerCutThoughTheMemberThatLeavesWasLeading`,
`TestAMemberThatRunsOnTakesTheWordOfOneThatHasLeft` and `TestAGroupThatNeedsTheVoteOfAMemberThatHasLeftIsStuck` in `internal/cluster/etcdgroup`.
