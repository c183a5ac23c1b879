# Any credential can add refs to another name's listing (open)

**Found by** reading the threat model.

**How it showed.** A stranger fetches an unlisted branch under your user name, and it is then listed to you.

**Cause.** A listing belongs to a user name, which proves nothing.

**Fix.** None. [A listing must outlast its token](../limits-of-credentials.md).

**Test.** `TestNoCredentialAddsToTheListingOfAnothersUser`, which is expected to fail.
