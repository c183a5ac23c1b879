# A rolling restart behind nginx failed pushes

**Found by.** A model testing 065f5527 from outside.

**How it showed.** On busy nodes, a push got 502 after 5 and 11 restarts. With the fix, 25,154 pushes passed in 23 restarts.

**Cause.** nginx never read `/readyz`, so it sent requests until the port closed, which reset those not yet accepted.

**Fix.** A node that drains is sent nothing. See [proxies](../proxies.md).

**Cost.** One check for each request.

**Test.** `TestWhichNodeNginxChooses`.
