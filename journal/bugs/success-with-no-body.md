# A refusal could leave with status 200

**How it showed.** In the outside check with seed 705, one read of a ref by the API got status 200 and no tip, while a token was being revoked.

**Cause.** The wrapper confirmed the credential before the status, and again before the body. A revocation between the two left a success with nothing after it.
That is the likely cause, and not a proven one: the body was not recorded, the connection should have broken, and 86 revocations under load did not repeat it.

**Fix.** The status now waits for the first part of the body, so the caller gets a plain refusal.

**Test.** `TestATokenThatIsRevokedBetweenAStatusAndItsBodyIsRefused` in `internal/server/api`.

**Correction.** The sighting was very likely the checker's own fault. It took the last line of an answer by Python's `splitlines`, which also splits at U+0085.
With that character in a commit's message, it reads a sound answer as 200 and no tip, with no revocation or fault. It now splits only at newlines. The gap that the fix closed was real.
