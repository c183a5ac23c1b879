# A revoked administrator finished an open request, and made a new administrator's token

**How it showed.** The holder of a stolen token sent a request's headers, waited for the revocation, and then sent its body.

**Cause.** The credential was checked before the body was read, and nothing tied the edit to that check.

**Fix.** A proposal to the catalog names its author's credential. The leader refuses it if that row is gone, and commits
conditionally on a head that a revocation would move. To check again on the node only narrows the gap.

**Cost.** One local read at the leader for each edit by an administrator. A proposal has a new field.

**Test.** `TestARevokedAdministratorCannotFinishAnOpenRequest` in `test/operations`.

**Found by** the review of bd82da2.
