# `--deepen` among many refs hung

**Found by** a model testing 065f5527 from outside.

**How it showed.** `git fetch --deepen=1` in a shallow clone of 4,000 branches and 4,000 tags took 298 s, where Git's server takes 2 s.

**Cause.** A new walk began for each pair of an old edge and a new one. Each walk also kept its queue in a sorted array, and each end that was not wanted was sought on every wanted line.

**Fix.** One walk from the wants answers for all edges, and its queue is a heap. An end's own line is asked before the wants are. The case now takes 3 s.
With ten times the refs, on a busy machine, it took 33 s and Git's server 81 s, once each. The node's peak memory rose from 0.9 to 1.3 GiB.
A walk that had reached its bound used to answer "not reached". Where that would draw a wrong boundary, the fetch is now refused as too large.

**Cost.** Every `--deepen` walks the history between its wants and its old boundary.

**Test.** `TestDeepeningTakesWorkInProportionToTheEnds`.
