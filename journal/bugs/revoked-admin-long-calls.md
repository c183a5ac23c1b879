# A revoked administrator could finish a mend, and read on in a check

**How it showed.** An upload that was held open across the revocation was read to its end, and answered.

**Cause.** The calls that have no time limit go around the path on which other calls
[confirm their credential](revoked-reader-on-stale-node.md).

**Fix.** They confirm it at each read of the upload, and before each part of the answer.

**Cost.** None.

**Test.** `TestAnAdministratorsLongCallEndsWithItsToken` and `TestACheckTellsARevokedAdministratorNothing` in `internal/server/api`.
