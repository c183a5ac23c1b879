# The squash of a large branch was refused for good

**How it showed.** A branch with a file of 167 MiB was accepted. Its squash was pushed from a clone that had bitmaps, and refused:
"it would store far more than it sent".

**Cause.** With bitmaps, Git leaves out every object that a listed ref reaches. The squash does not descend from the branch, so
its line cannot borrow the file, and must copy it. A push could write only 160 MiB more than it earned.

**Fix.** At first only the copies into a branch that cannot be forced or deleted were exempt, since that takes each object once. Any other ref
can be made again and again, and to exempt those would let each tiny push store gigabytes. But what has to be bounded there is the repeats, and
not the size of one push. So copies that outgrow the budget now draw on a leaky bucket of their credential's, which holds 16 GiB and drains in an
hour. They must fit any quota of bytes too, as an upload must. To borrow the branch's line would keep its dropped commits from being reclaimed.

**Cost.** Any writer can store 16 GiB an hour more by tiny pushes, which a hundred such pushes could already do. A push that finds the bucket full has
used what was left in it. Whoever may push to trunk can make it copy, once, anything that the repository holds.

**Test.** `TestAnyBranchCanTakeTheSquashOfALargeOne` and the two before it in `internal/service/push`, and
`TestCopiesThatOutgrowABudgetArePacedAndMustFitAQuota` in `internal/server/gateway`.
