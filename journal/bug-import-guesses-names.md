# `coppice import` succeeded with refs missing or at the wrong commit

**How it showed.** A branch named after a commit's id decided where trunk went, and a branch named `refs/tags/v1` swallowed the
tag `v1`.

**Cause.** Git guesses at each side of a refspec.

**Fix.** The source is written `ID^{object}`, which no ref can be called. A destination that Git would take for another of the
server's refs is refused before it is pushed.

**Cost.** Such a pair of names cannot be imported one after the other.

**Test.** `TestAnImportIsExactWhateverItsBranchesAreNamed` in `test/operations`.
