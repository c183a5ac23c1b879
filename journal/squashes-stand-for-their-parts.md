# A squash stands for the parts that it keeps

## The problem

In a checked queue, one change can be built on another and land first, as a squash. The lower has then landed, unless the squash undoes some of it.
Release 0.4 compared the two after the landing, and kept the answer only in the lower's outcome. Two wrong answers came of that:
the comparison [could fail to read](bugs/unread-squash-decides-a-change.md), and the outcome [expired](bugs/carried-change-lands-twice.md).

## The options

| Way | Result |
|---|---|
| Note the doubt on dropped changes too, and compare later | Their commits go after the grace period. It mends only the first bug. |
| Never expire such an outcome | State without a bound, which mends only the second. |
| Search the branch for a squash that lists the change, at each push | It reads every commit since the fork, which a merge or squash need not do today. |
| **Compare when the squash is made, and have it stand for what it keeps** | Chosen. |

When the squash is made, every tree is at hand, and a failure only puts the candidate off. The answer goes in `coppice-landed`, so it is signed, is in the pack index,
and lasts as long as the commit. Rounds, withdrawals and repeats find it by the search that they already make for a rebased copy.
A change that is built on a kept part now adds only its own commits. One that undoes such a part used to be refused, and now lands.

[An earlier entry](bugs/squashed-revert-of-a-carried-change-is-left-out.md) would not take a part as the merge base, since the squash may have undone it. That cannot be so of a part that it keeps.

A queue without checks is unchanged. It tells no one that a part has landed, so it need not pay.

**Cost.** One comparison of trees for each commit of a squash, if it keeps them all, which is about what a rebase of the same commits costs.
A commit that rests on undone ones is compared with each of those, the last that failed first. Nothing was timed.
A squash that spends the whole allowance on this is refused as too costly, where it might have landed before.

## What earlier releases left

Their squashes stand only for their last commits. An upgrade or a restore [seeks the changes beneath them](held-changes.md#changes-beneath-a-squash) once, now for 0.4 as well.

- A waiting squash gets a new candidate, and so one more run of CI.
- The doubt is saved before the comparison. If that can never be made, the change is `unknown`, and names the squash. It used to be `dropped`.
- The outcome of a change that landed in such a squash never expires. There can be no more of those than the week before the upgrade had.

Two things are left. An outcome that had expired before the upgrade is gone, so from 0.6 [an admission seeks such a squash](bugs/part-of-an-old-squash-lands-again.md) after all.
And a search that 0.5 gave up after 30 s is not begun again. From 0.6, rounds finish it.

## Details that the design page leaves out

A squash lists all its parts in a second signed header, `coppice-squashed`, by which a round finds what a force-push took off. One that may not list them all is also judged by its messages and paths.

Another branch's copy of a commit that has landed is not new, unless it is only part of a squash, or undoes a commit that is new. If a change reverts that copy, a merge leaves the branch's own as it is, as Git does.

Rounds note the tip that they searched in the head, for withdrawals that cannot read the branch. Whoever drops a change that is in a batch writes the head too. For a lone candidate, the landing expects the change's own record.
