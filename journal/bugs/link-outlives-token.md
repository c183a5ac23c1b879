# A pack link outlived its token, and one token could take every download

**How it showed.** A revoked token's link gave the history for up to two hours. Stalled downloads from two addresses took all
64 places on a node.

**Cause.** A link named no credential, so that a CDN could cache it, even where there was no CDN.

**Fix.** Unless `--pack-url` is set, a link names the credential that got it. It is checked at each read, and the places are
shared by it. A CDN or a bucket that has a copy hears of no revocation, so their links stay as they were.

**Cost.** The format of links is raised, and older ones are refused. A cache that the cluster was not told of keeps a copy
for each credential. A node that reaches no shard serves no link.

**Test.** `TestAPackLinkEndsWithTheTokenThatGotIt` in `test/attacks`, and
`TestOneCredentialCannotTakeEveryDownloadFromManyAddresses` in `internal/service/fetch`.
