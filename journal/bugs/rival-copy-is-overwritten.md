# A node took its rival's catalog before the operator had chosen between the two

**How it showed.** The survivor of a recovery that was given up, with the later epoch, returned while the other history ran. That one stopped
for it, and its nodes were then lost. `recover` asked nothing, and took the catalog that was given up, though every copy was of the other.

**Cause.** A node followed any leader at once, even one that was about to stop for that node's member. [A recovery asks](given-up-copy-wins.md)
only if copies differ. With none left of the member's history, the higher revision won, and so the clock.

**Fix.** A node keeps its copy against a history that has parted from it, for as long as its member is a rival of that history's leader.

**Cost.** Such a node polls the group once before it follows, which takes a second if a member is down.

**Test.** `TestAMemberThatWasGivenUpDoesNotOverruleEveryCopyThoughItsClockWasAhead` and `TestAnOperatorChoosesBetweenRivalCatalogs` in `internal/cluster/catalog`.
