# While trunk's shard was down, some pushes were told that the server had failed

**How it showed.** In `outages`, 95 pushes were told to give the operator a request id, where 6,613 were told to try again shortly.

**Cause.** A large cluster reads trunk through a relay, and asks the shard too if that is late. If both failed and the relay answered last,
its error was the read's. Only that error's text had crossed the network, so it did not count as unavailability.

**Fix.** Any failure of a relay is unavailability.

**Cost.** None.

**Test.** `TestAShardThatIsDownIsUnavailableThoughItsRelayAnswersLast` in `internal/store/refstore/shards`.
