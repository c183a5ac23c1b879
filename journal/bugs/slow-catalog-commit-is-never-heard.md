# A catalog group that took over 3 s to answer was called unavailable

**Who found it.** `TestOnlyTheChangeTravels`, with the race detector on a very busy machine.

**How it showed.** Its first change, of 1,024 rows, failed after 10 s with "the catalog group is unavailable".

**Cause.** A change has 10 s, but each try was cancelled after 3 s, and the next began afresh. So a group that always took longer was never heard.
The run's log fits that, but mixes many clusters, and does not prove it.

**Fix.** A slow try still leads to another, but stays open, and the first success counts. The stamp applies the change once, as before.
The leader itself now gives up on a Raft entry after 3 s and looks again, so a lost entry holds up other commits no longer than it did.

That was not all. Two other tests then failed alike, and their logs showed 4 s and 8 s gone before the proposal was sent, in catching up and working out the rows.
So once the group has answered, the proposal now has its own 10 s.

**Cost.** An edit whose group fails midway may take 20 s to say so. A slow change may have four tries open at once. One that needs over 10 s still fails, and so does a read whose every call needs over 3 s.

**Tests.** `TestACommitMayTakeLongerThanOneCall` and `TestAChangeThatIsSlowToWorkOutDoesNotCallTheGroupUnavailable`.
