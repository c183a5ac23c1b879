# `--unshallow` and `--deepen` passed over an unlisted branch in a clone with many deleted ones

**Found by** a model testing 065f5527 from outside, which reasoned it from the code. The differential test's game `recent-3/1402` found the second cause.

**How it showed.** A request named 1,000 shallow commits that the server no longer had, and then one of a live unlisted branch that it did not want. It succeeded, and left that end where it was.

**Cause.** The search stopped asking the index after 128 misses, and took the rest for absent unless a listed ref had them.
And it looked no further into a ref whose tip was one of the commits sought. In the game, two ends stayed behind a tag that was itself an end. Its replays passed, so the saved clones were traced.

**Fix.** It goes on, through every ref if there are fewer of those than of missing commits, and otherwise through the index. A ref is searched whole.

**Cost.** In a large repository, a lookup for each such commit, which the request's budget pays for.

**Test.** `TestAnUnlistedEndMovesHoweverManyBeforeItAreGone` and `TestAnEndMovesThoughItsBranchsTipIsAnEndToo`.
