# A change could not be withdrawn while the bucket was down

**Found by** a model testing [an earlier fix](stacked-change-lands-and-is-dropped.md) from outside.

**How it showed.** The branch had moved since the change came, and had aged into the bucket. The withdrawal failed.

**Cause.** A withdrawal must know that the branch lacks the change. Rounds had found that out, and kept no note of it.

**Fix.** A round notes in the head which tip it has searched, and up to which change. A withdrawal that cannot read the branch goes by that.
To withdraw without knowing could call a landed change withdrawn. A note in each change would cost a write for each, at every landing.

**Test.** `TestAWithdrawalNeedsNoPackOnceARoundHasSearchedTheBranch`.

**Cost.** One more write of the head when the branch moves while changes wait. A node of 065f5527 ignores the note, and drops it.

**Left.** A withdrawal still fails if no round has been able to judge every change since the branch last moved.
