# A renamed trunk left behind the webhook of its candidates

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** A CI with `--prefix refs/queue/main/` heard of no candidate after a rename, so every change timed out.

**Cause.** A rename looked only for the prefix `refs/heads/TRUNK`.

**Fix.** It also carries over trunk's prefixes under `refs/queue/` and `refs/enqueued/`.

**Cost.** With such a webhook, a rename waits for the feed.

**Test.** `TestARenameOfTrunkBringsItsQueuesWebhooksAndIsDated`.
