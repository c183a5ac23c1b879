# A small push failed when its token expired

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** A push of 200 KB on a slow link was refused for its token's expiry, though one of 3 MB was not.

**Cause.** Only a push's commands must come in time. But a short body is read whole before they are parsed, and the expiry was checked then.

**Fix.** The gateway counts the bytes that come late, and refuses the push only if its commands are among them.

**Cost.** A look at the clock for each read of a short body.

**Test.** `TestAShortPushOutlastsItsTokenOnlyIfItsCommandsCameInTime`.
