# `coppice import` succeeded with refs missing or at the wrong commit

**How it showed.** A branch named after a commit's id decided where trunk went, and a branch named `refs/tags/v1` swallowed the
tag `v1`.

**Cause.** Git guesses at each side of a refspec.

**Fix.** The source is written `ID^{object}`, which no ref can be called. A destination that Git would take for another of the
server's refs is refused before it is pushed. Of two such names the shorter goes first, so a mirror that has both can be restored.
To push by a glob was tried, but over HTTP Git expands the glob and then guesses at each name.

**Cost.** Once the server has the longer name, the shorter cannot be imported or brought up to date.

**Test.** `TestAnImportIsExactWhateverItsBranchesAreNamed` in `test/operations`, and `import-is-exact.txtar` in
`test/scenarios/testdata`.

**Found by** the review of bd82da2.
