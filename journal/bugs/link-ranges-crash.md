# Leaving a download of several ranges of a pack link crashed the node

**How it showed.** A client of HTTP/2 asked for many ranges of a link, and left. Within some tens of tries the node died
of a nil pointer.

**Cause.** For several ranges, `http.ServeContent` reads on a goroutine of its own, which nothing guards. That outlived
the handler, and set a deadline on a finished stream.

**Fix.** A request for several ranges is answered with the whole, as HTTP allows. Git never sends one.

**Cost.** None.

**Test.** `TestSeveralRangesOfALinkAreAnsweredWithTheWhole` in `internal/service/fetch`.

**Found by** the review of bd82da2.
