# One ref that could not be read hid its whole shard from everyone's pushes

**How it showed.** While one slot did not answer, pushes were not shown branches in other slots of the same healthy
shard.

**Cause.** After any failed read the gateway skipped the whole shard, until a probe could read that same ref.

**Fix.** A shard is skipped only while it is down. Otherwise only the ref's slot is, and only if the slot was
unavailable.

**Cost.** None.

**Test.** `TestASlotThatDoesNotAnswerHidesNoOtherOfItsShard` in `internal/service/advertise`.

**Found by** the review of bd82da2.
