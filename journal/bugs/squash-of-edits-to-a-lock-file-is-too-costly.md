# A squash of edits to a large file was too costly

**Found by** a model testing from outside. [An earlier fix](squashed-revert-of-a-carried-change-is-left-out.md) caused it.

**How it showed.** A squash or merge of 30 commits, which each edited a file of 2 MB, was refused if trunk had edited that file too.

**Cause.** To spare a search of the branch for squashes, the queue first merged the file twice for each commit.

**Fix.** Those merges stop after an eighth of a large change's allowance. The search decides the other commits.

**Cost.** Such a change reads the queue's commits since its fork.

**Test.** `TestManyEditsToALargeFileThatTheBranchHasEditedLand`.
