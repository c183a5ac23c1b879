# nginx held uploads until they failed

**Found by.** A model testing 065f5527 from outside.

**How it showed.** A file of LFS that took over 30 s from nginx to a node timed out at each try. A push whose token expired during the upload got 401.

**Cause.** nginx kept each body until it was whole, so as to send it again after a 503.

**Fix.** It chooses a ready node first, and streams a large body. See [proxies](../proxies.md).

**Cost.** A ready node's 503 to such a request now reaches the client, as it does through HAProxy.

**Test.** `TestWhichNodeNginxChooses`.
