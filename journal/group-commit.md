# What a log entry costs

**Problem.** With a shard on each of 24 machines, a shard takes 125 pushes a second. Entries overlapped 4 ms apart, so nearly every push had one of its own: six fsyncs and
eight packets. That stayed so when the machines were full, and a commit took 50 to 150 ms.

## Each change alone

Five clusters of three nodes ran side by side on a quiet machine, each on six cores, with a round trip of 10 ms (`scripts/distant`). Each took 125 pushes a second for 25 s, three times.
Counts are for a push.

| | CPU, ms | Fsyncs of the log | Writes | p50, ms |
|---|---|---|---|---|
| With all four | 7.62, 6.85, 7.10 | 1.75 | 30.2 | 49 |
| Without group commit | 8.59, 7.61, 7.75 | 3.0 | 34.1 | 44 |
| With Raft's node on its goroutine | 7.80, 6.97, 7.13 | 1.77 | 30.1 | 50 |
| With notices after 10 ms, and every heartbeat | 7.99, 6.80, 7.12 | 1.77 | 31.2 | 49 |
| With the database synced ten times a second | 7.76, 6.90, 7.02 | 1.77 | 31.1 | 50 |

**Group commit saves a tenth of a push's CPU, and costs a busy shard half a round trip.** The other three are within the noise there. They stay for what they cost full machines:
Raft's goroutine and its `Status` were 2% of that profile, and every read queued for it twice. A sync of the database took 5 to 23 ms, ten times a second for each shard, and no one could read meanwhile.

On 24 machines at the whole target, at `a61bbe8b`, an entry had two swaps and took 15 ms, and a push's whole swap took 32. Slow entries have more swaps, so not all of that difference is the wait.
A gap of 10 ms was not tried. By arithmetic it would save about 4 ms of a median push's 114, for a third more entries on machines that are full.

**A wrong first form** had every swap wait. At saturation on three nodes that took the peak from 4,446, 5,364 and 5,712 pushes a second to 3,777, 4,270 and 4,549. So eight swaps now leave without waiting, which gave 3,613, 5,460 and 5,721 on another machine.

**Dropping heartbeats was taken back.** One that followed an append within 25 ms was not sent. But a leader that is mistaken about a follower's log sends it the same append for ever,
and only a heartbeat makes that follower rejoin. `TestAnAcknowledgementFromALostDiskArrivesAfterTheAdmission` found it.

**Spacing entries out on full machines was taken back.** Swaps waited up to 20 ms while replies queued, even if the entry before had committed. By arithmetic that saves 30% of the entries of 24 machines.
Six nodes on ten quiet cores showed no gain beyond the noise, at 950 pushes a second with their fetches. The host was short of CPU in the last pair. The commit is "Space a shard's log entries out while the machines are full".

| | Swaps in an entry | CPU, ms | p50, ms | p99, ms |
|---|---|---|---|---|
| Without | 1.7, 1.5, 1.8 | 9.52, 9.24, 8.90 | 26, 20, 29 | 173, 65, 81 |
| With | 1.6, 1.8, 2.8 | 9.11, 9.00, 8.62 | 18, 26, 53 | 55, 97, 171 |

## Not built

| Idea | Its share of the profile of 24 machines | Why not |
|---|---|---|
| Raft's messages over our own calls | 2.7%, of which system calls and TLS are half | Group commit halves the rest. |
| The pack in the log's own write | 1.1% for its fsync | [Two owners of one log](one-round.md). |
