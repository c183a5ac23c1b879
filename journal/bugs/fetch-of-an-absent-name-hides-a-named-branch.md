# A fetch of an absent name hid a named branch

**Found by** a model testing the fixes to 065f5527 from outside.

**How it showed.** While one process polled for a branch that did not exist, a few listings in a hundred lacked one of that user name's 16 named branches.

**Cause.** The hint was written before the ref had been read, and took a place until it was removed.

**Fix and cost.** [The guess is gone](failed-fetch-forgets-a-named-branch.md).

**Test.** `TestAFetchOfAnAbsentNameDisturbsNoHint`.
