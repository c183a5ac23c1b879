# Open: a node that is resumed from a snapshot of its memory votes without the writes that it has forgotten

- **Found by** reasoning about [the start-up gate](../start-up-gate.md).
- **How it shows.** A follower acknowledges a write that the third member lacks. Its machine is taken back to a snapshot, and the leader fails. The two that are left elect one of themselves, and the write is lost.
- **Cause.** The gate is passed when a process starts, and this one never stops. To it, the snapshot is a pause.
- **Test.** `TestAMemberWhoseMemoryIsTakenBackLosesNoWrite` is expected to fail. It takes no snapshot, but sends the forgotten acknowledgement in the member's name.

## Why no member can tell

A leads, B is the member in question, and C has heard nothing from A since time *t*. These two pasts leave B and C with the same memory, disks and clocks.

| In this past B and C lose nothing | In this past they lose a write |
|---|---|
| B is suspended at *t*. A dies, and B runs on. | A snapshot of B is taken at *t*. B acknowledges a write, and A commits it. A dies, and B runs on from the snapshot. |

So any rule acts alike in both. Nor need the first past have a pause that anyone could measure: the two can be as close as one write. A complete fix must therefore have every member
acknowledge each write, or have every election wait for the old leader. Either way one dead node stops the group, which is what a group exists to prevent.

## Partial fixes

| Option | Outcome |
|---|---|
| Go back to the gate after a pause | Tried on three real processes, with a restart of B standing in for the detection. B was paused for 10 s, and A was killed. No push went through in 45 s, and `status` asked for `coppice resume`, which would lose the same write. Left alone, B and C took a push within a second. |
| Notice the pause by B's own clock | Not built. A snapshot takes the monotonic clock back too, and the wall clock may be set right only after B has voted. |
| Compare clocks with C before each vote | Not built. It would notice an old snapshot, but changes the election's protocol, and has the first row's cost after every suspension. |
| Ask the hypervisor, by a VM generation ID | Not built, and we had no hypervisor to try it on. This alone tells the two pasts apart, where the platform offers it. |

If A is alive when B runs on, B finds that A counts on entries which it lacks, and goes back to the gate by itself.
