# A power cut while a member was being removed left its group down, and `recover` refused it (open after an election)

**How it showed.** A group of one was being moved from A to B. B's disk stalled as it removed A, and the power was cut. With both
disks sound the group never resumed, and did not count as stuck.

**Cause.** A had applied its own removal, and so did not start. B had the entry but not that it was committed, so it needed A's vote.

**Fix.** A leader tells a member that it is removing of no commit that it has not applied itself. A later leader does not know to do
that, if one is elected in mid-removal. So a group in this state now counts as stuck, and `recover` then loses nothing.

**What is open.** That group should resume by itself. B could take A's word that the entry is committed, since their logs match.
That has not been tried, and needs a new rule in `test/model`.

**Cost.** None.

**Test.** `TestAGroupResumesAfterAPowerCutInTheRemovalOfAMember` and `TestAGroupThatNeedsTheVoteOfAMemberThatHasLeftIsStuck` in
`internal/cluster/etcdgroup`. `TestAGroupResumesAfterAPowerCutThoughTheMemberThatLeavesWasLeading` is expected to fail.
