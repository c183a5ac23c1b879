# The steps for two histories lost files in Git LFS

**Found by** a model testing from outside.

**How it showed.** Every step succeeded, and a clone of the branch then failed for want of a file.

**Cause.** The guide said to fetch and push branches, and Git moves only the pointers.

**Fix.** The guide gives the commands for the files too, and lists what else only the restored copy has.

**Cost.** None.

**Test.** `TestThePushesThatAResumeLostComeBackWithTheirNode` in `test/operations` runs the guide's own commands.
