# The API and `coppice ref` reported updates that were never made

**How it showed.** Two callers were both told that they had created one branch, and a third that it had deleted a branch which
never existed.

**Cause.** A ref that is already as asked is a success, and the answer repeated the request.

**Fix.** The answer has the ids that the swap found, which are equal if nothing moved, and the command says so. A refusal would
make the repeat after an unknown outcome look like a lost race.

**Cost.** None.

**Test.** `ref-unchanged.txtar` in `test/scenarios/testdata`.

**Found by** the review of bd82da2.
