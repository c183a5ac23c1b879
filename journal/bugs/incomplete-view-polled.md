# Pushes polled an index that was catching up, and so slowed it

**How it showed.** In the first 10 s after five nodes joined five, reads of views took a quarter of the nodes' time. They take 4% otherwise.

**Cause.** Half of the views then have no quorum of synced replicas. A read of one asks all ten nodes, and each waiting push made another every 50 ms.

**Fix.** The pause doubles, up to a second.

**Cost.** A request that has waited for its view can wait as long again, or a second at most, after the view is whole.

**Test.** `TestAPushDoesNotFloodAnIndexThatIsCatchingUp` in `internal/service/advertise`.
