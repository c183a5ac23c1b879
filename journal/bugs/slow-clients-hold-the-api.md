# Slow clients held the API's permits, and any number of its answers

**How it showed.** Beside 64 scrapes whose answers were not read, or 64 changes whose bodies were not sent, the token's next call was
refused. Two tokens could have done that to everyone. A page of refs that was not read stayed in memory, on no one's share.

**Cause.** A scrape was written, and a body read, under the permit. Only Git's requests counted towards a credential's open requests.

**Fix.** A call's body is read before it takes a permit, and its answer is sent after it has given that back. Both count towards the
credential's 512 MiB. The credential is checked again once the body is there: without that, an administrator who was
revoked meanwhile could still adopt a bucket.

**Cost.** An answer is copied once more. A read is refused while its credential's share is full.

**Test.** `TestSlowClientsHoldNoPermitAndOnlyTheirShareOfMemory` and `TestACallEndsIfItsTokenIsRevokedWhileItsBodyIsAwaited` in `internal/server/api`.
