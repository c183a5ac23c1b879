# A damaged member of a group of two voted for ever, and was never copied

**How it showed.** A group of one replica was being moved, and one of its two voters met damage. The move never ended. The other led,
so the group did not count as stuck.

**Cause.** A damaged member [votes until the others are a quorum without it](hidden-damage-stops-a-group.md). One of two never is.

**Fix.** If no third voter is planned, the leader removes the damaged member, which returns as a learner. That member first notes the
membership, since the plan may name it alone. Without the note it never found the leader again. At first a member that was
still being copied noted only as much as it had applied, in place of the later membership that it was given when it was admitted.

**Cost.** The leader of two asks the other for its report four times a second.

**Test.** `TestADamagedMemberOfTwoIsCopiedAfresh` and `TestAMemberOfTwoThatIsDamagedWhileItIsCopiedKeepsItsNote` in `internal/cluster/etcdgroup`,
and `TestAnOldMembershipLosesNoWrite` in `test/model`.
