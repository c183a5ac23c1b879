# A webhook stayed with a worker that its receiver turned away

- **Found by** reading [the fix that has one worker post for another](worker-cannot-reach-a-receiver.md).
- **How it showed.** Only in a test. One request got no answer, and the next went through a worker that got 403. The events then waited for good, though the first worker could have sent them.
- **Cause.** A sender gave up a relay only if that got no answer.
- **Fix.** It gives one up after any failure that leaves the event to be sent again.
- **Cost.** A worker that is cut off from a failing receiver spends every other try on itself.
- **Test.** `TestAWorkerGivesUpARelayThatTheReceiverTurnsAway`.
