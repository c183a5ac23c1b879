# With a CDN, one reader could take every download of a node

**How it showed.** With `--pack-url` set, one reader's stalled downloads from many addresses took all 64 permits, and
another's download was refused.

**Cause.** Everyone gets the same link, so that the CDN keeps one copy. A download then [names no credential](link-outlives-token.md),
and its permits were shared by address.

**Fix.** The permits bound the MiB that a download reads ahead. One of a shared link that gets none now reads a block at a time, and
queues only for each read, so a stalled client has nothing that another needs. One connection may have 16 of those. To end the slowest
download for a new one would have let a burst of requests end anyone's. A credential in the link's query would have needed every CDN to
pass the query on, and to leave it out of its cache's key.

**Cost.** Past 64 downloads, a further one makes a read of storage for each 32 KiB, which is slow from a bucket that no cache covers.
Their number is bounded only by that of connections.

**Test.** `TestOneReaderCannotTakeEveryDownloadOfACDNsLink` and the one after it, in `internal/service/fetch`.
