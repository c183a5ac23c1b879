# Nodes that had more handshakes than their cores could finish in 3 s began them all again, for ever

**How it showed.** Sent a full load at once, [200 cold nodes on ten cores](../performance-runs.md#from-200-nodes-to-1000) missed three quarters of
their pushes. In one process with half a core, 70 clients then called 70 servers. After 72 s they had dialled 61,000 times, and made 116 of their 4,900 connections.

**Cause.** A congestion collapse. Handshakes that share the cores all end late together. Each was dropped after 3 s, and begun again by the next call.

**Fix.** A node repeats at most 16 handshakes at once that have timed out. The same 4,900 connections were then all made in 42 s. To bound every dial
would have made live peers wait behind a zone that is cut off.

**Cost.** While over 16 connections lead to frozen peers, a call to one of those may take 6 s to fail, not 3, and one that thaws may be reached later.
Many nodes that dial one starved node are not bounded together. It must finish 1 ms of work for each within 3 s.

**Test.** `TestHandshakesThatHaveTimedOutAreNotAllBegunAgainAtOnce` in `internal/cluster/rpc`.
