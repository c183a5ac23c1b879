# A slow landing fails again and again while trunk is compacted

- **Found by** reading the code of leases, and shown in simulated time.
- **How it showed.** A landing whose reads outlast the grace period failed with "pack no longer exists".
- **Cause.** Each loop of retries had to ask for a lease itself, and only those of a plain push did. So every retry of a landing was as exposed as the first try.
- **Fix.** `Reader.Replan` gives a lease to each attempt after the first, which also covers the API and `fsck`. So does the queue's own loop. A checked queue always has one for a batch.
- **Cost.** Writes to the index, once such an attempt has lasted a quarter of the readers' grace.
- **Test.** `TestASlowLandingOutlastsTheCompactionsOfTrunk`.
