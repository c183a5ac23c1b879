# A node that was resumed from a snapshot of its memory voted without the writes that it had forgotten

- **Found by** reasoning about [the start-up gate](../start-up-gate.md).
- **How it showed.** A follower acknowledges a write that the third member lacks. Its machine is taken back to a snapshot, and the leader fails. The two that are left elect one of themselves, and the write is lost.
- **Cause.** The gate is passed when a process starts, and this one never stops. To it, the snapshot is a pause.
- **Fix.** A process counts the frames that it hears from each other one. Every frame carries that count, and the highest that its sender has seen of the other's. One that is told of a higher count than its own falls silent, and starts again.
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
| A Lamport clock for each pair | Built first. It does not rise for a count that it has heard already, so a peer could have an answer since the snapshot and show nothing. The model has that case. |
| **A count of the frames heard, which the peer sends back** | Chosen. One answer makes a witness. The model has 147,581 states, with no false alarm and no miss. |
| A fresh random number in each frame sent | Not built. A machine that is resumed may draw the same numbers again, and a pair's several links would each need a list of them. |
| **Ask the hypervisor** | Added [later](#asking-the-hypervisor). It alone ends the limit below. |

With the Lamport clock, on three real processes under pushes, we took back the counts of each in turn. Each restarted, and the cluster was healthy within 3 s. Pauses of 4 s restarted none.

## What no node can tell

A leads, B is the member in question, and C has heard nothing from either since time *t*. These two pasts leave B and C with the same memory, disks and counts.

| In this past B and C lose nothing | In this past they lose a write |
|---|---|
| B is suspended at *t*. A dies, and B runs on. | A snapshot of B is taken at *t*. B acknowledges a write, and A commits it. A dies, and B runs on from the snapshot. |

To be safe in the second, every member would have to acknowledge each write, or every election wait for the old leader. Either way one dead node would stop the group.

The same holds if another node W is a witness, and none of its messages has come yet: B and C cannot tell that from a W that is dead, and must not wait for one.

Nor does it help that C has heard from B since the snapshot, unless that was an *answer*: a frame that B sent after it had heard from C since. Anything else, B may send again.

| In this past B and C lose nothing | In this past they lose a write |
|---|---|
| B sends C a frame, and is suspended. A dies, and B runs on. | A snapshot of B is taken. B sends C that frame, and acknowledges a write. A dies, and B runs on from the snapshot. It sends the same bytes again, which C's TCP drops as a repeat. |

So one answer is the least that can make a witness, and it is now enough. Two followers that are idle exchange one every two seconds or so.
The model takes the links of the two to end when B is taken back, as TLS does to any that was used since.

`TestAMemberWhoseMemoryIsTakenBackUnseenLosesNoWrite` shows this limit, and is expected to fail.

## Asking the hypervisor

The two pasts differ outside the machine. Some hypervisors, such as Firecracker, share a page with a counter that changes whenever the machine is loaded from a snapshot, before it runs again.
Linux maps that as `/dev/vmclock0`. A node that can read it looks at the counter before it acts on a frame, and before it sends a message of Raft's. If that has changed, it falls silent and starts again.
A message that passed the check before the snapshot is only a late one.

The older VM generation ID would reach more hypervisors, but Linux keeps it to itself. And any notice that comes as an event can come after the vote.

**Cost.** A machine that was only saved and loaded again restarts too. With another node dead, that can take an operator.

**Test.** `TestAMemberWhoseHypervisorTellsOfTheSnapshotNeedsNoWitness` has a file in place of the page, whose layout is from the kernel's header. **No real device or snapshot has been tried.**
