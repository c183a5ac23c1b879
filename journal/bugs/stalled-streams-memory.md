# A stranger's stalled streams could keep 1.7 GB on a node

**How it showed.** Eight connections of HTTP/2 each opened 250 streams with long headers, and let no answer through. At that rate all
[128 connections](http2-connections-memory.md) would keep 1,681 MiB.

**Cause.** Each stream keeps its headers and a stack until its answer has gone, even a refusal.

**Fix.** A connection may have 32 streams.

**Cost.** A proxy needs more connections for the same load. One that speaks only HTTP/2 can have 4,096 requests open on a node.

**Test.** `TestStalledStreamsOnEveryConnectionOfHTTP2FitInMemory` in `internal/server/gateway`.
