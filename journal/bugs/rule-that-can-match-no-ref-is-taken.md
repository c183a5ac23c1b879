# Rule that can match no ref is taken

**Found by** a model testing 065f5527 from outside.

**How it showed.** Rules for `v?.x` and `stable/` were taken, and protected nothing.

**Cause.** Only the prefix `refs/` was checked.

**Fix.** A new pattern of a rule or credential must be a ref's name once its stars are filled in. `coppice status` names stored rules that are not.

**Test.** `TestEveryPatternThatIsTakenCanMatchARef`.

**Cost.** Such patterns are refused.
