# A repeated create-only commit got 409

**How it showed.** A model testing the fixes since 065f5527 from outside found it. An agent that had claimed a branch, and lost the reply, was told that the branch was taken.

**Cause.** An earlier try was sought only if the ref had moved, and not if it existed.

**Fix.** It is sought after both refusals.

**Cost.** Rivals that send the same files and message under one author are one request. The later gets 200, with `old` equal to `new`.

**Test.** `TestARepeatOfACreateOnlyCommitIsToldThatItTookEffect`.
