# A long push waited behind strangers' clones

**How it showed.** While a node's permits for downloads were all taken, a user with 128 unlisted refs in their view waited a
minute for a push's advertisement, and was refused as overloaded. So was a small push that inflated to 20 MiB.

**Cause.** Every request that turned out to be long joined the queue for downloads. [Cut canaries](narrow-prune.md) had made
that common: about 50 ordinary names take an advertisement past 128 KiB.

**Fix.** Long pushes and their advertisements have a queue of their own. An advertisement with cut canaries for four refs or more
is also compressed, if the client accepts gzip. At first that queue had no [spare permits](shares-are-per-credential.md), so two
writers could fill it. And a compressed advertisement that failed midway broke off, and did not say why.

**Cost.** A node may have 512 more long requests open, and their reserve and spares. The compression is charged to the request's budget.

**Test.** `TestALongPushWaitsBehindNoDownload`, the one after it, `TestTheAdvertisementOfAFullViewIsCompressed` and
`TestACompressedAnswerThatFailsMidwaySaysWhy` in `internal/server/gateway`.
