# A node that was resumed from a snapshot of its memory voted without the writes that it had forgotten

- **Found by** reasoning about [the start-up gate](../start-up-gate.md).
- **How it showed.** A follower acknowledges a write that the third member lacks. Its machine is taken back to a snapshot, and the leader fails. The two that are left elect one of themselves, and the write is lost.
- **Cause.** The gate is passed when a process starts, and this one never stops. To it, the snapshot is a pause.
- **Fix.** Each two processes keep a Lamport clock, which every call, reply and Raft stream carries. One that hears a count which it cannot have caused falls silent, and starts again.
- **Cost.** A few bytes in each frame. Nodes that share a group call each other if they have been silent for a second. A Raft message that goes by no stream takes a second round trip.
- **Tests.** `TestAMemberWhoseMemoryIsTakenBackLosesNoWrite`, `TestAProcessWhoseMemoryIsTakenBackNeitherAnswersNorBelievesAWitness`, and `test/model/memory_test.go`. None takes a real snapshot: they take back the counts.

We first called this impossible, since the third member "has heard nothing from the leader". But it has heard from the forgetful one.

| Option | Outcome |
|---|---|
| Go back to the gate after a pause | Tried on three real processes. B was paused for 10 s, and A was killed. No push went through in 45 s. Left alone, B and C took a push within a second. |
| Notice the pause by a clock | Not built. A snapshot takes the monotonic clock back too, and every suspension would have the first row's cost. |
| A counter that rises by itself | In the model it catches up with what the witness saw before the two meet. |
| The witness accuses a peer whose count is low | In the model a late message is accused too. |
| A count in each vote | Not built. A leader that is taken back needs no vote to answer reads. |
| **A count for each pair, which each side checks against itself** | Chosen. The model has 4,269 states, with no false alarm and no miss. |
| Ask the hypervisor, by a VM generation ID | Not built, and we had no hypervisor to try it on. This alone would end the limit below. |

On three real processes under pushes, we took back the counts of each in turn. Each restarted, and the cluster was healthy within 3 s. Pauses of 4 s restarted none.

## What no node can tell

A leads, B is the member in question, and C has heard nothing from either since time *t*. These two pasts leave B and C with the same memory, disks and counts.

| In this past B and C lose nothing | In this past they lose a write |
|---|---|
| B is suspended at *t*. A dies, and B runs on. | A snapshot of B is taken at *t*. B acknowledges a write, and A commits it. A dies, and B runs on from the snapshot. |

To be safe in the second, every member would have to acknowledge each write, or every election wait for the old leader. Either way one dead node would stop the group.

The same holds if another node W is a witness, and none of its messages has come yet: B and C cannot tell that from a W that is dead, and must not wait for one.

One gap is not of that kind. A peer is a witness only after two round trips with B, which take about four seconds in an idle group. A C that was cut off sooner has heard from B since the snapshot, and yet shows nothing.
