# Proxies and other S3 engines

**Problem.** Under a proxy's path, links to packs, the API's addresses and the console all pointed at the root. Logs named only the proxy.

**Whose word to take for the client's address.** A list of trusted proxies is the usual answer, but its default is wrong either way: empty, the logs
are useless, and with private networks in it, a neighbour can forge the audit log. So the log has both addresses, and needs no setting.

**The path** comes from `X-Forwarded-Prefix`, or from a `public-url` that has one. A `public-url` with none is not used for links, since operators
give each node its own. Nor is one used for a request with no sign of a proxy, whose client may be unable to reach that. The signs are the public host,
a header such as `X-Forwarded-For` or `Via`, and HTTP/1.0. A node does not strip the path itself: `/git/git/x.git` could be the owner `git` or not.

**nginx checks no health,** so it calls nodes that are starting. `proxy_next_upstream error http_503 non_idempotent` would cover that, but
would also send a push again after its node crashed, and its client could then hear "failed" of one that was applied. At first only a 503 led to a second try,
through `error_page`. That needed the body on nginx's disk, and judged nodes by their clients' failures, which made three bugs.

The lead was to stream large bodies, have a starting node hold them, and have a stopping one drop new connections with a socket filter. We did not build it:
a node that is slow to start would fail a third of the large pushes, and nodes of the last release would behave as before during an upgrade.

Instead `auth_request` asks the nodes in turn for `/readyz`, and the request goes to the one that said yes. That is HAProxy's rule, and needs nothing new
from a node. It costs a `HEAD` on a kept connection for each request. With `max_fails`, nginx writes off every node when none is ready, and an operator's
commands get 502, so `least_conn` steers the checks away from a silent node instead. One that still meets it waits 2 s, or 5 s if it is frozen.

**Buckets by host name** need an option. To guess from an endpoint that begins with the bucket's name would move the packs of a bucket `minio` at `minio.example.com`.
