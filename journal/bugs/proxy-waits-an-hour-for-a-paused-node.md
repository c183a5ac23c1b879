# Behind a proxy, Git waited an hour for a paused node

**Who found it.** A model reading `deploy/nginx.conf`. HAProxy's file did the same.

**How it showed.** A mock node answered `/readyz`, took a push and fell silent. The client got no answer.

**Cause.** Stock Git sets no limit on silence, and both files allowed every request the hour that a mend may need.

**Fix.** Only the API has the hour. Other requests over HTTP get 504 after ten minutes of silence, which is what the guide asks of any proxy. They are not sent again, since a push may have been carried out.

A push by stock Git has 90 s, since a node now keeps every push alive from the end of its request, and no queue before that keeps it for over a minute. Other clients may have no sideband.
SSH has 90 s too, since a node sends a keep-alive every 20 s on each connection.

**Still open.** A fetch over HTTP waits ten minutes: a long listing or an archive may wait for an hour in the queue for downloads, and has no packet that could keep it alive.
So does a push of over 1 MiB behind HAProxy, which counts the time in which Git packs as the node's silence.
Neither proxy acts on the node's failed checks. With HAProxy's `on-marked-down shutdown-sessions`, a push to a paused mock node ended after 11 s.
But one to a mock that closed its listener and went on working, as a stopping node does, got 502 where it had succeeded. That would fail pushes in a rolling restart, so it was not taken.
nginx has no such setting.

**Cost.** In nginx, a call of the API that is sent again to the node that refused it has ten minutes too.

**Test.** `TestGitIsSoonerToldOfANodeThatFallsSilentThanTheAPIIs`, `TestOnlyGitsPushIsGivenUpSoonWhenItsNodeIsPaused`, `TestASilentNodeIsGivenNoLongerOverSSHThanAPushIs`,
`TestAPushIsKeptAliveFromTheEndOfItsRequest` and `TestAnSSHConnectionIsNeverSilentForLong`.
The marked test is `TestAPushEndsSoonAfterItsNodeStopsAnsweringAltogether`.
