# A deepened clone's boundary differed from stock Git's

**Found by** the differential test's game `tiny-6/1201`, and by a model testing 065f5527 from outside.

**How it showed.** In the game, each twin had two commits that the other lacked after `--deepen=2`. Git 2.39's was shallow at both a merge and that merge's child, so it had cut its own history.
From outside, six of 450 random steps gave more commits than Git, once 257 for 74. The smallest was a clone of two branches at depth 1, and `--deepen=1` of a commit between them.

**Cause.** To spare a clone's history, Coppice left out of Git 2.39's boundary the edges that lay between the wants and the old one. That was a third rule, which no Git has.
And the client need not have had those commits, so it could be sent all that lay behind them.

**Fix.** The boundary is always that of [one of Git's two rules](../deepening.md#cutting-less-than-git-without-a-third-rule).
In random steps on a cluster, 3 of 100 boundaries from 065f5527 were those of neither Git 2.39 nor 2.56. Each lacked one edge. With the fix and another seed, none of 168 was.

**Cost.** Where both of Git's rules cut a clone's history, or the wants do not reach every end, Coppice now cuts as Git 2.39 does. Another `--deepen` brings the commits back.

**Test.** `TestDeepeningACommitBetweenTwoEndsStopsWhereGitDoes` and `TestRandomClonesAreDeepenedAsGitWould`. The comparisons with stock Git used to let Coppice omit any edge that had the old boundary behind it.
They now work out one boundary from the graph, and accept no other.
