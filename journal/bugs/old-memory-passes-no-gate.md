# Open: a node that is resumed from a snapshot of its memory votes without the writes that it has forgotten

- **Found by** reasoning about [the start-up gate](../start-up-gate.md).
- **How it shows.** A follower acknowledges a write that the third member lacks. Its machine is taken back to a snapshot, and the leader fails. The two that are left elect one of themselves, and the write is lost.
- **Cause.** The gate is passed when a process starts, and this one never stops. To it, the snapshot is a pause.
- **Why it is open.** A member could go back to the gate after every jump of its clock. But a guest's clock need not jump, and a group could then not outlast a pause of one member
  that is followed by the death of its leader: it would wait for an operator.
- **Test.** `TestAMemberWhoseMemoryIsTakenBackLosesNoWrite` is expected to fail. It takes no snapshot, but sends the forgotten acknowledgement in the member's name.
