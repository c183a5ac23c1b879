# A purge was always unsure in a large repository

- **Found by** a model reading the code.
- **How it showed.** Past 50,000 commits of other branches, no purge could say who still held a secret.
- **Cause.** The search listed its lines first, and bounded that list.
- **Fix.** It reads each line as the scan comes to it, 32 stretches at a time, and keeps only what it finds. A client gave up after 90 s of silence, and its repeat could no longer read the history,
  so the answer begins with blanks while the search gets on. The purge takes effect at once, as before, but its answer takes longer: 1.1 s among 120,000 commits of three branches.
- **Test.** `TestAPurgeFindsACopyAnywhereOnALongBranch`, `TestALongPurgeKeepsItsClientWaiting`.
