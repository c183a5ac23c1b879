# Open: a reverted commit can land again if two authors have merged the branch around the revert

**How it showed.** Random histories had two authors build on one landed commit. One merged trunk before trunk reverted that commit,
and one after. They merged each other's work, and the commit's patch landed again, as it would with Git.

**Cause.** The queue [repeats an author's merges](bug-landing-after-a-revert.md) to learn what Git brought back, but did so along
one path only. On that path Git had followed the revert, and on the other it had not.

**Fix.** Only in part. The queue repeats the outermost two paths, and refuses the change if they disagree. Neither can simply win,
since Git's result depends on the paths' own merge bases. A path between those two is not repeated. Nor is any, once the first
author's work has landed with `-o merge`: the branch then has the commit as itself, and the queue does not look for its copy. A whole
fix would repeat every merge of the change with its own merge bases.

**Cost.** Such a change costs twice the merges, and may be refused, as were 5 of 10,000 landings in those histories.

**Test.** `landing-after-a-revert-by-two-paths.txtar` in `test/scenarios/testdata`, and `revert-undone-by-a-peer.txtar`,
which is expected to fail.
