# A short grace period ends a mirror that is making progress

- **Found by** the fault test `bucket`.
- **How it showed.** With a grace period of 2 s, the final mirror failed after 56 s with "pack no longer exists". No ref was moving.
- **Cause.** As far as the times show, its lease ended after 24 grace periods, while packs were still being moved to the bucket. How long a clone needs has nothing to do with that setting.
- **Fix.** A lease may always last four minutes. To renew it for as long as the reader makes progress would let one who reads a byte at a time keep packs for ever.
- **Cost.** With a grace period under 10 s, a stalled reader keeps replaced packs for longer. Dropped history goes as soon as before.
- **Test.** `TestAShortGracePeriodStillLeavesAReaderMinutes`.
