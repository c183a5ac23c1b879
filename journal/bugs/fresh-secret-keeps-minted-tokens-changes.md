# Minted tokens' changes outlived the secret

**Found by.** A model testing the fixes to credentials from outside.

**How it showed.** After a start with a fresh secret, a minted token got 401 and could not be revoked, but its waiting change landed.

**Cause.** A change looked only for stored revocations, and never asked whether the present keys had minted its token.

**Fix.** It now asks. A change that is restored onto a new issue of its record rests on that record alone.

**Test.** `TestAChangeEndsWithTheKeysThatMintedItsToken`.
