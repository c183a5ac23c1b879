# A fix is taken after the part that it replaces has landed

**Found by** a model testing from outside.

**How it showed.** A change of two commits waited, and a stack on its first one landed. A new version with a fix of that commit was told that it had replaced the old one. The branch then had the bug beside its fix.

**Cause.** A push asked only whether the old version's tip had landed.

**Fix.** It also asks about each of the old version's own parts that it leaves out, and is refused as too late unless it is built on that. It goes by the parts' notes, so it holds while the old version waits, and until those expire.

**Test.** `TestItIsTooLateToReplaceAPartThatAStackHasLanded`.
