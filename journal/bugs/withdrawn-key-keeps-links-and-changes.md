# Withdrawn key keeps links and changes

**Found by** a model testing 065f5527 from outside.

**How it showed.** After an issuer withdrew a key, its tokens' links still worked and their changes landed.

**Cause.** `auth.Issue` did not name the signer.

**Fix.** It does, and links and changes confirm it. Issuers retire keys routinely, so for a change the key counts only until its token expires.

**Test.** `TestALinkEndsWithTheKeyThatSignedItsToken`, `TestALinkNamesTheKeyThatItsHolderRestsOn`, `TestAChangeEndsWithItsKeyOnlyWhileItsTokenLasts`.

**Cost.** Longer links, which need format 4. A change waits while its issuer is away and its token lasts.
