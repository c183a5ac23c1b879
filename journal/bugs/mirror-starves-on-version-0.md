# One busy branch starved a mirror of a version 0 server

**How it showed.** A model testing 065f5527 from outside found it. Every fetch was refused.

**Cause.** It asked for listed ids, and such a server gives only present tips.

**Fix.** After a refusal it fetches every branch and tag by pattern. A ref whose listed tip is not in that history is held for the round.

**Cost.** One more fetch, of all that the cache lacks.

**Test.** `mirror-outruns-busy-refs.txtar`.
