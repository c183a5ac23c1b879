# A push of many branches was told "run the same command again" for ever

**How it showed.** Among over 1,000 refs, `git push --force --all` with one rewritten branch was refused at every try.

**Cause.** Git sends a command for each ref that it was not shown, even one that is up to date. The view took the first
128 of them, and never the one that was refused.

**Fix.** The view is written after the push, with the refused refs on top. The advice for several of them names the `/~`
URL, since each try admits only 128.

**Cost.** None beyond that of [the bound on views](view-names-memory.md).

**Test.** `test/scenarios/testdata/view-after-refusals.txtar`.

**Found by** the review of bd82da2.
