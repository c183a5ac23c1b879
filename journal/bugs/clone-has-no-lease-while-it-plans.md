# A clone had no lease while it was planned

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** With a slow bucket, a mirror failed with "pack no longer exists", though no ref was touched.
- **Cause.** The lease began once the plan was made. But a keep-alive begins the answer after 2 s, and no new plan may follow that.
- **Fix.** A fetch holds one lease from its start, over the lines that are open at each renewal. A renewal makes its calls side by side, so that it does not outlast the lease.
- **Test.** `TestACloneHasItsLeaseWhileItIsPlanned`.
- **Cost.** A timer for each round of negotiation, and a lock for each line that is opened.
