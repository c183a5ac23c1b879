# A reader's unfinished requests on a dozen connections took a node past 2 GiB

**How it showed.** Each HTTP/2 connection carried 240 fetches of 6 KB of gzip, which never ended.

**Cause.** A request is read before it is admitted, and may keep its buffers and 2 MiB with no permit. Nothing bounded
how many did so.

**Fix.** A credential may have 768 requests open on a node that are streamed, gzipped or over SSH, and its others are
not read until one ends. A smaller class of kept memory was the other way. It would have left each request's buffers
unbounded, and held shallow clones of a large tree to 128 at a time.

**Cost.** One more queue for such requests. A credential's 769th waits, for a minute at most.

**Test.** `TestOneCredentialHasABoundedNumberOfStreamedRequestsOpen` in `internal/server/gateway`.

**Found by** the review of bd82da2.
