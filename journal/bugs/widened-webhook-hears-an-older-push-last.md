# A widened webhook heard an older push last

**Found by.** A model testing the fixes to webhooks from outside.

**How it showed.** After `webhook set --event push` and a change of leader, a receiver's last word on a ref was a stale tip.

**Cause.** The feed may read ahead of its stored cursor. The next leader reads that part again, and chooses by the present settings. Only adding a webhook, or switching one on, waited for the cursor.

**Fix.** So does every change that has a receiver told of more.

**Cost.** Such a change fails while a shard is down.

**Test.** `TestAWebhookIsWidenedOnlyPastTheEarlierEvents`.
