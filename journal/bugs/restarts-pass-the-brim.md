# Each start of a node let a greedy credential make more listed refs

**How it showed.** A model found it by reading, and then in a test. A credential that had been refused past [the brim](writers-pass-the-brim.md) could make 82 more refs
through each node that had just started, or had just heard of a new policy. A few hundred such starts would take the listing to its ceiling, where every clone fails.

**Cause.** A node counts the listing at every 83rd creation, and began that count at zero. The leeway allows for that once for each node, and not once for each start.

**Fix.** A node counts before each creation until it has seen the listing short of the brim, or has taken a census.

**Cost.** A node's first creation of a listed ref waits for a refresh or a census, unless an advertisement has counted the refs already.

**Test.** `TestNoListingIsTakenToItsCeilingThroughNodesThatHaveJustStarted` in `internal/service/advertise`.
