# A view that was written by a clock that was ahead stayed wrong until that time had come

**How it showed.** A ref that was pushed and deleted while cluster time was a day ahead could not join its pusher's view
again for a day. And 128 refs from that time kept every later one out.

**Cause.** While only two nodes answer and their clocks differ, cluster time is the later of the two. In a view the later
stamp wins, so a removal from that time beat each addition since. Refs from that time also kept the top places, and made the view hot.

**Fix.** A view keeps a hybrid logical clock: a ref is stamped just after the view's top, if that is later than the time. A read
returns no removals, so the top is not removed until its time has certainly come. Stamps from the future make no view hot. To stamp
with the earlier clock would instead put every new ref at the bottom whenever a clock is behind.
At first a node could miss the top, if it had read the view less than a second before. Now the write that first puts the top in the future
outwaits such copies, and a copy that shows it there is read again. A request that runs beside that first write does not wait.

**Cost.** Adding an unlisted ref reads the view, unless the node has done so within a second. For a push the advertisement has usually
done that. For a fetch by name it is one more read of the index, beside the read of the tip. Until the time has come, such a view
shows up to 128 refs and not 16, and each addition reads it. The first addition through a node that is unsure of the time takes a second more.

**Test.** `TestAViewRecoversFromAClockThatWasAhead`, `TestRefsFromAClockThatWasAheadKeepNoLaterOneOutOfTheView` and
`TestARefOutranksWhatANodeUnsureOfTheTimeHasJustAdded` in `internal/service/advertise`.
