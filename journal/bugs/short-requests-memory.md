# A reader's unfinished short requests had no bound

**How it showed.** By reading: a body of up to 64 KiB is read before any queue, and one HTTP/2 connection carries 250
requests. A hundred connections would take 2 GiB.

**Cause.** Such requests were each too small to count, so that slow clients could not use up what the others need.

**Fix.** Each credential's are counted apart, and past 512 MiB its next is refused as overloaded.

**Cost.** Two updates of a map for each request. A credential may have about 16,000 requests open on a node.

**Test.** `TestOneCredentialHasABoundedNumberOfShortRequestsOpen` in `internal/server/gateway`.
