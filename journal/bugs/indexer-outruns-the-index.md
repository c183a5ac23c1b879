# The indexer outran the index, and began its page again

**Found by** fault runs, after a blackout.

**How it showed.** During a rescan the indexer failed again and again with "a node is too far behind". Once a listing did too.

**Cause.** A writer refuses to call a node that owes it 16 MiB, and each call counts as 8 KiB, so that is about 2,000 calls.
With tiny limits each batch has 512 writes under way, and a write leaves its slowest call behind when it has a quorum. Nothing slowed a writer down
before the bound, and one refusal cost the indexer its whole page. These numbers are from the code, and were not measured in a run.

**Fix.** A strict write waits, for up to 2 s, while its quorum needs a node that owes half the bound.

**Cost.** Beside hung nodes the indexer fails 2 s later. A rescan on full cores [can still outlast 30 s](slow-recovery-on-full-cores.md): in `nine` one did with no such refusal.

**Test.** `TestAStrictWriterWaitsUntilAQuorumHasCaughtUp`.
