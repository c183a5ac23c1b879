# A change that had landed beneath a squash landed again

**Found by** a model testing from outside.

**How it showed.** The change was `landed`, and was then reverted. A repeat of its push was queued, and undid the revert.

**Cause.** A repeat was sought only among the commits that the branch's own stand for, and a squash does not stand for its parts.

**Fix.** A repeat also goes by the change's outcome, if the branch still has the commit that this names, and that lists the change as a part.
To trust any outcome of `landed` was tried first, and is wrong. A revert that is squashed with its own target adds nothing, and could then never land once the target had.

**Cost.** One search and one read, for a repeat that was not found otherwise.

**Ended.** That lasted only as long as the outcome, and a new change that was built on the part still brought its edit back. [The squash now stands for the part](../squashes-stand-for-their-parts.md).
`TestAChangeThatLandedBeneathASquashDoesNotLandAgainOnceItsOutcomeHasExpired` failed before.

**Test.** `TestAChangeThatLandedBeneathASquashLandsAgainOnlyIfThatIsForcedOff`, `TestAChangeThatAddedNothingLandsWhenItIsPushedAgainAndAddsSomething`.
