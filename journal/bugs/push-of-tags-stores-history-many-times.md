# Refs along one history each stored most of it

**Found by** a model testing 065f5527 from outside.

**How it showed.** `git push --tags` of 200 tags on a history of 20 MB, before its branch, took 944 MiB and filled the disk.

**Cause.** The refs went in the order of their names, which was oldest first. Each borrowed the last one's line, so the 25th had as
many bases as a line may. Each later one copied back to there and no further. So it too had the most bases, and none could borrow it.

**Fix.**

- A push's new refs go deepest first, by the parents in its pack. One line stores the history, and the others borrow it.
- A new line that must copy for want of bases goes on copying from lenders of up to twice what it has copied, to at most 64 MiB.
  It then has few bases, and the next can borrow it. This serves a stack that is pushed a branch at a time.

| Copies stored of a history with 150 refs | Before | After |
|---|---|---|
| One push of tags or branches | spent the test's budget at about the 100th | 1.0 |
| Each tag on a commit of its own beside the history | the same | 1.1 |
| 150 more tags above a commit that is refused | the same | 3.0 |
| One push for each branch | 57.3 | 2.8 |

With stock Git, the 200 tags now take 19 MiB, and 2,000 on 200 MB take 194. A stack of 120 branches, of 126 MiB in all, takes 298.

**Options passed over.**

- *First the refs that no other reaches.* A release's tag is often on a commit beside the history, and then none reaches another.
- *Deepest first, whatever fails.* Each ref above a bad commit would check the history below it, and spend the sound refs' budget.
  So after one failure the rest go shallowest first.
- *Deepest first for refs that exist too.* A line cannot borrow from one that rests on it, so each lower branch would copy.

**Cost.** A push of several new refs reads its commits once more. About one push in 24 of a long stack copies more than it did, up to 64 MiB,
which counts against its token's quota. Copies that were made before stay until their refs are deleted.

**What is left.** A stack of over about 1 GiB that is pushed a branch at a time may still run out of bases. That is reasoned, and was not tried.
A branch on a private line of under 1 MiB copies it, as before.

**Test.** `TestRefsAlongOneHistoryDoNotEachStoreIt`.
