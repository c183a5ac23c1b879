# The merge queue dropped a commit that repeated an edit which its author had landed

**How it showed.** An agent landed "flag on", "flag off" and "flag on again" without pulling. The last push said "Landed", and
trunk had the flag off.

**Cause.** A rebase leaves out a patch that the branch has taken since the fork. Only ancestors that the branch had as themselves
counted as the change's own past, so the queue's copy of the first commit matched the third.

**Fix.** The fork is where the latest landed ancestor is on the branch, as itself or as a copy. A match is also ignored if it is
the copy of an ancestor, which `-o merge` can bring to the branch beside that copy.

**Cost.** One more lookup for each patch that matches. The scan is shorter than before.

**Test.** `landing-a-patch-again.txtar` and `landing-a-patch-again-after-a-merge.txtar` in `test/scenarios/testdata`, and
`TestAnEditThatIsLandedAndUndoneLandsAgain` in `internal/service/mergequeue`.

**Found by** the review of bd82da2.
