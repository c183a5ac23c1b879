# A push hung for 5 s when its leader died

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** With six nodes, a push to trunk that was in flight when its leader was killed ended as "outcome unknown".

**Cause.** The new leader refused the repeated swap's sideload. The pack was then stored on a stand-in for the dead node, which the swap did not name,
so it could never do without the sideload.

**Fix.** The swap takes a second form, with the same operation and expected versions, which names where the pack went. Only one form can apply, and
each names nodes that have the pack if it does.

**Cost.** If the first form applies after all, the stand-in keeps a copy that is not needed.

**Test.** `TestASwapThatIsSentAgainNamesTheStandInThatTookItsPack`.
