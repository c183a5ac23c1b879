# The tests of downloads crashed under the race detector, now and then

**How it showed.** `go test -race ./internal/service/fetch` ended in a segmentation fault, or in "ThreadSanitizer: CHECK failed", in two runs of three on a busy machine.
A model met it while testing another fix.

**Cause.** In a `synctest` bubble, Go 1.26 runs a timer that is already due on the goroutine that made it, with a context of the race detector that the whole bubble shares.
The tests' clusters have no grace period, so each of hundreds of downloads at once made such a timer for its read lease.

**Fix.** With no grace period, no timer is made. It never wrote a lease then anyway.

**Cost.** None. No running node was affected.

**Test.** `TestOneReaderCannotTakeEveryDownloadOfACDNsLink` and those beside it, with `-race` and a large `-count`.
