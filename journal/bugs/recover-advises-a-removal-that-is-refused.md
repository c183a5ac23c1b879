# After a recovery from one node, the advice was a removal that is refused

**Who found it.** A model testing 0d894fcc from outside.

**How it showed.** With one node of three left, `recover`, `status` and the changelog said to remove the lost nodes so that pushes go on. `node remove` refused.

**Cause.** The advice did not ask the rule for removals. That rule is right: one node cannot save a pack that needs two.

**Fix.** The advice asks that rule, and otherwise says to add nodes. That costs nothing.

**Test.** `TestStatusAdvisesNoRemovalThatWouldBeRefused`.
