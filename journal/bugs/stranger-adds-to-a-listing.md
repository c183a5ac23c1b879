# A limit: any credential can add refs to another name's listing

**Found by** reading the threat model.

**How it showed.** A stranger fetches an unlisted branch under your user name, and it is then listed to you.

**Cause.** A listing belongs to a user name, which proves nothing.

**Why it stays.** [A listing must outlast its token](../limits-of-credentials.md). A token that an administrator made to replace yours, and one made for a stranger who gives your name, are the same records and
send the same requests. Such a token cannot displace your own credential's refs or names, though it can [crowd those of an earlier one](token-crowds-a-name.md).

**Test.** `TestAnotherCredentialCanOnlyAddToANamesListing`, `TestNoStrangerUnderTheSameNamePushesARefOutOfAListing` and `TestAStrangersNamesDisplaceNoneOfACredentialsOwn`.
