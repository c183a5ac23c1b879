# A wiped node could not learn its cluster while every handshake took over a second

**How it showed.** `twenty-four` broke `recovery` at `former-member`. For 45 s a wiped node asked its 23 peers which cluster they were of, and every try timed out.

**Cause.** It gave them one second each time, though any other connection has three. The cores were full, and the checker's proxy is slow with a new connection then.

**Fix.** After a try that ran out of time, the node waits twice as long, up to three seconds.

**Cost.** A new node that has been cut off may take 2 s longer to notice that the network is back.

**Test.** `TestANewFolderLearnsItsClusterThoughEveryHandshakeOutlastsAProbe` in `internal/node`.
