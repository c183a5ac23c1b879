# What a round of a checked queue may conclude

**The problem.** Eight bugs had two causes. A change's record was trusted over its branch, and one failure either ended the round or became a verdict.
The options that were not chosen were reasoned, and not built. Nothing here was timed.

| Question | Chosen | Not chosen |
|---|---|---|
| Has a change landed? | Search the branch, beyond the last tip that lacked it. | Name its candidate in the head: others share that, and a plain push writes no head. |
| What keeps a drop from racing a plain push? | The drop expects the branch's record, and is sent again if only maintenance changed that. | Have every push write the head: a cost on the usual path. |
| What if something of a change cannot be read? | It sits the round out. | Count it as pending: it could time out, and an unreadable candidate would block the chain. |
| In what order? | Land, read again, then merge. | Merge first, as before: slow merges held up landings. End at a landing: a stream of them would starve the merges. |
| From when is a check timed? | From the first `pending` after a result, which is copied to the change. | From the latest `pending`: a stuck CI would never time out. From the statuses alone: a commit keeps only 16. |
| How are lost candidates found? | About 16 are read in each round. | Read all: twice the reads, for a rare fault. |

**What is left.** A check's clock still runs while the cluster, or the shard of its status, is down.
