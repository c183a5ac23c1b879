# A change beneath a squash was dropped or withdrawn before the two were compared

**Found by** a model reading [an earlier fix](change-that-waits-beneath-a-squash-is-dropped.md). The tests below first showed it.

**How it showed.** A squash landed a waiting change's edit. A withdrawal before the next round was answered `withdrawn`. If that round could not read a pack, the change could be dropped at any later time.

**Cause.** Only the round that saved the squash compared them, and it took a failed read for a no.

**Fix.** A withdrawal compares the change with each squash that has landed and is not saved yet. A round that cannot read notes the squash in the change's record.
The change then neither lands nor ends until it has been compared with the tree that landed, or its lifetime is over. To put off the save instead would let one pack stop every landing.

**Cost.** A withdrawal reads the whole queue if no round has judged the present tip, and fails while such a change's packs cannot be read.
The record has a new field, which 065f5527 ignores and leaves out.

**Ended.** That left a change which had been dropped before the squash landed. [The squash now says what it keeps](../squashes-stand-for-their-parts.md), so nothing is compared afterwards.
`TestADroppedChangeHasLandedBeneathASquashThoughNoPackCanBeRead` failed before.

**Test.** `TestAChangeThatASquashHasJustCarriedIsNotWithdrawn`, `TestAPackThatCannotBeReadDecidesNoChangeBeneathASquash`, `TestAChangeBeneathASquashThatCannotBeReadIsNotDroppedInThatRound`.
