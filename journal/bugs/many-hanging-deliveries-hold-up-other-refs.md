# While a receiver hangs on the events of a few hundred refs, it hears of no other ref for nearly a minute

- **Found by** a model testing 0.5 from outside.
- **Cause.** service/webhook/window.go is new. An outbox of pushes begins with 2 places for first tries, where it had 16, and only a prompt answer adds one. sendPage gives them to the oldest refs, and each request that hangs keeps its place for saveEvery. So an outbox tries one new ref a second, and no sound ref is reached that could widen the window. isPrompt also compares with `quickest`, which never rises, and which one refused connection sets to nearly nothing. After such an outage, a receiver that takes 1.5 s needed 44 s for 800 events, and otherwise 16 s.
- **Still open,** and no fix has been tried. Give the places for first tries in turn to the oldest ref and the newest, so that a sound ref is soon reached, and its answer widens the window. Do not count failures in `quickest`, and let it rise with time. To widen the window for a request that is unanswered is wrong: a receiver with one worker and a queue looks the same, and would be flooded (N34). A larger minWindow only moves the edge.
- **Test.** [A script](../../test/bugs/many-hanging-deliveries-hold-up-other-refs.sh) shows it.
