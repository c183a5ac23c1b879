# After a freeze, a cluster could take a full minute to call itself healthy

**How it showed.** Under `amnesia`, every node was ready 3 s after the frozen zone woke, and `status` was healthy after 60.5 s.

**Cause.** Between rounds of the index's anti-entropy a node rests ten times as long as the round took. The limit on that grows to a minute
while the node keeps handing entries on, as a fallback replica does during a partition. A round that spanned the freeze earned the
whole minute. Only a change of nodes cut it short, and not an entry that came during a redundancy check, which leaves the node not drained.
Nor did word that it had missed writes, and until it acts on that a node counts for no read. The run's logs do not name the wait, so that this
was the one rests on its timing, and on a test that waited just as long.

**Fix.** A node that is not drained, or that has newly missed writes, rests for half a second at most.

**Cost.** A node that is not drained, and is told again and again that it has missed writes, compares its partitions more often.

**Test.** `TestANodeThatTheClusterIsWaitingForDoesNotRest` in `internal/store/index`, whose node never ends its rest by itself.
