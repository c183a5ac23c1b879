# Pushes waited for the cache of a poor node

- **Found by** a model testing from outside.
- **How it showed.** With one node's link at 100 kbit/s, advertisements through sound nodes waited up to 4 s for the shared cache.
- **Cause.** A read gave up only on a silent node, and some reply kept trickling in.
- **Fix.** It also gives up, after 250 ms, on a node that is very slow. The keys stay with that node, since gateways that disagreed about it would miss each other's notes.
- **Cost.** A push that misses its notes may upload more.
- **Test.** `TestNoOneWaitsLongForAVerySlowNode`.
