# Some hundreds of HTTP/2 connections could take a node past 2 GiB

**How it showed.** 400 connections each sent 4 MiB of a request that was not yet being read, and the server kept 1,660 MiB.

**Cause.** HTTP/2 reads whatever its window allows, whether or not a request wants it yet. The window must be
[wide](../trying-the-deployment.md#a-push-that-hung-over-http2), and nothing bounded the number of connections.

**Fix.** The handshake gives HTTP/2 to 64 connections, and HTTP/1.1 to the rest, whose unread bytes stay with the kernel.
Another 64 places are for clients that offer only HTTP/2. A frame may have 64 KiB and not 1 MiB. The same requests now keep
300 MiB. A share for each credential would have refused honest pushes, and would not have bound a stranger.

**Cost.** A client that speaks only HTTP/2 fails its handshake while all 128 places are taken, and a stranger who can reach
the node can take them. Git always offers both.

**Test.** `TestOnlySomeConnectionsGetHTTP2AndGitIsServedWithout` in `internal/server/gateway`.
