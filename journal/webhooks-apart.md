# Keeping events apart

No ref's failure should delay another's events. Two things tied them together: a shard's one cursor, and the pages of an outbox.
Only the chosen options were built. The others were judged by reasoning.

## An outbox that is out of reach

| Option | Why, or why not |
|---|---|
| An outbox in each slot | It multiplies senders and appends by a thousand, and changes the format. |
| Name chunks by revision, so that a repeat is harmless | A delivered chunk is deleted, and would be written again. The feed would still stop. |
| Read the log again for each outbox that has failed | It needs no memory, but the feed would need a reader, handovers and rescans for each. |
| **Keep the owed appends in memory, and the cursor behind them** | The log is read once, and nothing stored changes. A new leader begins at the cursor, so it repeats what came since the outage began. |

Handovers and `AwaitConsumer` go by the cursor, so a ref's order holds across a move. The log is what makes this durable, so compaction spares it too.

## A receiver that fails on some refs

A sender cannot tell a dead receiver from one that fails on many refs, so it no longer guesses. To prefer the newest ref, or to allow more
requests, only moves the edge. A shorter time-out would break the promise of 10 s.

First tries are never rationed, since they cost no more than with a sound receiver. Retries have places of their own, and take turns. Only one that fails is slowed.
To remember every failed ref by name could take gigabytes, so refs are known by a hash.
