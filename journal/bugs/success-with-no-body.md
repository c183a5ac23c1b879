# A refusal could leave with status 200

**How it showed.** In the outside check with seed 705, one read of a ref by the API got status 200 and no tip, while a token was being revoked.

**Cause.** The wrapper confirmed the credential before the status, and again before the body. A revocation between the two left a success with nothing after it.
That is the likely cause, and not a proven one: the body was not recorded, the connection should have broken, and 86 revocations under load did not repeat it.

**Fix.** The status now waits for the first part of the body, so the caller gets a plain refusal.

**Test.** `TestATokenThatIsRevokedBetweenAStatusAndItsBodyIsRefused` in `internal/server/api`.
