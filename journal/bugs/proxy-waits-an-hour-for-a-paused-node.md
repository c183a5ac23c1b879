# Behind a proxy, Git waited an hour for a paused node

**Who found it.** A model reading `deploy/nginx.conf`. HAProxy's file did the same.

**How it showed.** A mock node answered `/readyz`, took a push and fell silent. The client got no answer.

**Cause.** Stock Git sets no limit on silence, and both files allowed every request the hour that a mend may need.

**Fix.** Only the API has the hour. Other requests over HTTP get 504 after ten minutes of silence, which is what the guide asks of any proxy. They are not sent again, since a push may have been carried out.
A shorter limit was not taken: a node sends no keepalives for a push that has no pack, or to a client with no sideband.

SSH has ten minutes too, since a node sends a keep-alive every five while a pre-push hook runs.

**Still open.** Git waits those ten minutes, though the node fails its checks. With HAProxy's `on-marked-down shutdown-sessions`, a push to a paused mock node ended after 11 s.
But one to a mock that closed its listener and went on working, as a stopping node does, got 502 where it had succeeded. That would fail pushes in a rolling restart, so it was not taken.
nginx has no such setting.

**Cost.** In nginx, a call of the API that is sent again to the node that refused it has ten minutes too.

**Test.** `TestGitIsSoonerToldOfANodeThatFallsSilentThanTheAPIIs` and `TestASilentNodeIsGivenNoLongerOverSSHThanOverHTTP`.
The marked test is `TestAPushEndsSoonAfterItsNodeStopsAnsweringAltogether`.
