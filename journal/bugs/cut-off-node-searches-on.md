# A node that was cut off took over 30 s to refuse a push

**How it showed.** In `three`, a push to a deaf node got no answer within 30 s, which broke `minority`. Two others beside it failed after 23 and 28 s,
having looked for the base of a thin delta.

**Cause.** A push looks for what it builds on in one place after another, and goes on past a shard that is down. On a node that reaches no shard,
each place took 5 s or more to fail.

**Fix.** After the first such failure the push reads trunk and its own refs. If none of those can be read, it stops looking.

**Cost.** One more read, in a push whose search has met a shard that is down. That read can wait 5 s for the same shard.

**Test.** `TestACutOffNodeSoonStopsLookingForWhatAPushBuildsOn` in `internal/service/push`.
