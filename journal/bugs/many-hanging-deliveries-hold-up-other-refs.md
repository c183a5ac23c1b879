# While a receiver hangs on the events of a few hundred refs, it hears of no other ref for nearly a minute

- **Found by** a model testing 0.5 from outside.
- **Cause.** service/webhook/window.go is new. An outbox of pushes begins with 2 places for first tries, where it had 16, and only a prompt answer adds one. sendPage gives them to the oldest refs, and each request that hangs keeps its place for saveEvery. So an outbox tries one new ref a second, and no sound ref is reached that could widen the window. isPrompt also compares with `quickest`, which never rises, and which one refused connection sets to nearly nothing. After such an outage, a receiver that takes 1.5 s needed 44 s for 800 events, and otherwise 16 s.
- **Fix.** While a request hangs, the newest ref has every other first try, so a sound one is soon reached and widens the window. Only deliveries set `quickest`. The longest wait fell from about 50 s to 4 s. To widen the window for a request that is unanswered would flood a receiver that has one worker, and a larger minWindow only moves the edge.
- **Left.** A sound ref with hundreds that hang both before and after it still waits for its turn.
- **Test.** `TestANewRefDoesNotWaitForEachOlderOneThatHangs` and `TestARefusedConnectionDoesNotMakeASlowReceiverSeemLate`.
