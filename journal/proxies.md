# Proxies and other S3 engines

**Problem.** Under a proxy's path, links to packs, the API's addresses and the console all pointed at the root. Logs named only the proxy.

**Whose word to take for the client's address.** A list of trusted proxies is the usual answer, but its default is wrong either way: empty, the logs
are useless, and with private networks in it, a neighbour can forge the audit log. So the log has both addresses, and needs no setting.

**The path** comes from `X-Forwarded-Prefix`, or from a `public-url` that has one. A `public-url` with none is not used for links, since operators
give each node its own. Nor is one used for a request with no sign of a proxy, whose client may be unable to reach that. The signs are the public host,
a header such as `X-Forwarded-For` or `Via`, and HTTP/1.0. A node does not strip the path itself: `/git/git/x.git` could be the owner `git` or not.

**nginx checks no health,** so it calls nodes that are starting. `proxy_next_upstream error http_503 non_idempotent` would cover that, but
would also send a push again after its node crashed, and its client could then hear "failed" of one that was applied. So only a 503 leads to a second try,
through `error_page`. That needs the body on nginx's disk.

**Buckets by host name** need an option. To guess from an endpoint that begins with the bucket's name would move the packs of a bucket `minio` at `minio.example.com`.
