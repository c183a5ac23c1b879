# An import stalled while Git prepared a pack

**How it showed.** A model testing 065f5527 from outside found it. Any step that took Git over 30 s failed.

**Cause.** The request was opened before Git had written anything.

**Fix.** It is opened once the first MiB is ready.

**Cost.** 1 MiB for each push under way.

**Test.** `TestAPackIsSentOnlyOnceItHasBegun`.
