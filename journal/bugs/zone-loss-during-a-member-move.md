# The loss of a zone stopped a group whose member was moving within it (narrowed)

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** The zone was lost just after the successor got its vote. Pushes were refused, though both other zones were whole. Nothing was lost.

**Cause.** The old member was removed in the leader's next turn, 250 ms later. Until then two of the four voters shared a zone.

**Fix.** The removal follows the promotion at once.

**What remains.** The window is now two commits long. Only joint consensus would close it, and etcd's server applies no such change. To remove first
leaves two voters, which outlast the loss of neither. Nor does a detour by five help: every step from three voters is to two or four, and four in three zones have half in one.

**Cost.** None.

**Test.** `TestAMemberIsRemovedInTheSameTurnAsItsSuccessorGetsItsVote`.
`TestAGroupOutlastsTheLossOfAZoneJustAsAMemberMovesWithinIt` holds a group between the two commits, and is expected to fail.
