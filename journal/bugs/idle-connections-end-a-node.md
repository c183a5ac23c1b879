# Idle connections with no token ended a node

**How it showed.** A node with 1,000 descriptors was sent 1,100 connections that asked for `/healthz` and then idled. etcd could not open a file, and panicked.

**Cause.** Nothing bounded the number of connections over HTTP or SSH. The port between nodes had a bound, at which it refused peers and strangers alike.

**Fix.** [A newcomer displaces whoever has the most](../connections.md).

**Cost.** A lock, taken a few times for each request.

**Test.** `TestStrangersConnectionsKeepNoOneOut` in `test/attacks`, and those of `internal/support/lobby`.
