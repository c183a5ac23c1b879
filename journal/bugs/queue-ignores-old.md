# A landing ignored the tip that it was told to expect

**How it showed.** `coppice ref set REPO refs/for/main NEW OLD` landed though trunk had moved on from OLD.

**Cause.** Git sends a zero old id for `refs/for/`, so the queue never looked at one. The API can send any.

**Fix.** The queue compares it with the tip on which the change would be stacked, which may be that of an earlier change in the batch. A change that has
landed already is still told so, which makes a repeat safe. The refusal is "stale", which the queue had taken for a lost race and would have tried for ever.

**Test.** `TestAChangeThatNamesATipLandsOnNoOther`, and `landing.txtar`.
