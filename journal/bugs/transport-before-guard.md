# Raft could hear messages before the watermark was enforced

**How it showed.** By reading, and then in a test that pauses a member between making its etcd and wrapping the transport.
Raft took a leader's messages in that moment, so it could have granted a vote that its watermark forbids, or panicked at a
heartbeat.

**Cause.** etcd starts its transport in `NewServer`, and the transport at once dials a stream to each peer.

**Fix.** A member grants a stream only if the request has a header that the dialler adds once its guard is posted. All other
messages come through the peer handler, which is served later still.

**Cost.** One more reach into etcd. An earlier release gets no streams from this one, and is sent each message in a request
of its own.

**Test.** `TestRaftHearsNothingBeforeTheGuardIsPosted` in `internal/cluster/etcdgroup/internals_test.go`.
