# Open: with a CDN, one reader can take every download of a node

**How it showed.** With `--pack-url` set, one reader's stalled downloads from many addresses took all 64 permits, and
another's download was refused.

**Cause.** Everyone gets the same link, so that the CDN keeps one copy. A download then [names no credential](bug-link-outlives-token.md),
and its permits are shared by address.

**Fix.** None has been tried. A link for each credential would cost the CDN a copy for each. To end the slowest download
for a new one would let an honest crowd end each other's, so that none finished. The CDN could prove itself with a secret
header, which would be a new setting.

**Cost.** None.

**Test.** `TestOneReaderCannotTakeEveryDownloadOfACDNsLink` in `internal/service/fetch`, which is expected to fail.
