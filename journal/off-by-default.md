# Switches that are off by default

**Problem.** Most switches that are off name an entry with their numbers. These few had none, since speed is not why they are off.
The reasons were written down after the switches were built, and nothing was measured for them.

| Switch | What it gains | What would go wrong if it were on for everyone |
|---|---|---|
| `node --expect N` | A new cluster's shards start where they will stay, and are not moved as nodes join. | No default can know N, and the cluster serves nothing until N nodes are there. |
| `node --log-json` | Logs that a collector can parse. | The first reader of a log is a person at a terminal. |
| `policy set --no-force`, `--no-delete`, `--pushers` | Refs that others can rely on. | Each refuses what stock Git allows, and agents rewrite and delete their branches all day. Trunk has the first two from the start. |
| `backup --credentials` | Clients can keep their tokens after a restore. | Whoever can read a backup would learn who has access. |
| `restore --credentials` | No new tokens have to be given out. | A token that was revoked after the backup would work again. |
| `webhook set --on`, after a restore | Deliveries resume. | A copy that was restored for a trial would start the original's CI. |
| `recover --give-up-slots` | A recovered shard serves though its disk lacks some slots. | Their refs would be lost, though a later disk may still have them. |

**Choice.** All stay, and stay off. Each has a use that nothing else serves, and a price that only the operator can weigh.
