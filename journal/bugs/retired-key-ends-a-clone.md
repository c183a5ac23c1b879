# An issuer's routine retirement of a key broke off a clone

**Found by.** A model testing the fixes to credentials from outside.

**How it showed.** The clone had outlived its token, as it may.

**Cause.** Each part of an answer confirmed the key, whether or not the token had expired.

**Fix.** A read now goes by `Issue.Lasting`, as a waiting change does. A write still needs the key.

**Cost.** Whoever has stolen a key can finish a download that has begun, by a token that soon expires.

**Test.** `TestADownloadOutlivesAKeyThatIsRetiredAfterItsToken`.
