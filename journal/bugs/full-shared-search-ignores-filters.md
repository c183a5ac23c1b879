# A shared search with many ids read every line again, so under load it never ended in time

**How it showed.** In `five-replicas`, from about 4,000 refs on, nearly every fetch of an id that does not exist was still waiting when its client left
at 60 s. Reading back asks for 2,000 such ids, 32 at a time, which at that rate takes an hour.

**Cause.** A search uses line filters for up to 256 ids, or 2 with tiny limits. A shared search gathers up to 259. Past the bound each one read every
line, and when its last waiter left, it kept nothing that the next would use.

**Fix.** A shared search always uses the filters, so each goes on from what the last has read.

**Cost.** None.

**Test.** `TestAFullSharedSearchReadsNoLineThatHasAFilter` in `internal/service/fetch`.
