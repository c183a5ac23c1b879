# Imports and mirrors sent two Authorization headers

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** With an Authorization in Git's settings for the cluster's host, an import behind nginx failed with status 400.

**Cause.** [An earlier fix](import-fails-beside-a-header-for-its-host.md) added the token's header to the user's. It also set it for a URL that `insteadOf` may rewrite.

**Fix.** One function asks Git where it will go, and which headers it would send there. It sets that list anew for that very URL, with the token as its only Authorization.
An empty header alone would have dropped the user's others, and git-lfs ignores it. So git-lfs gets the list under a nearer URL than users set.

**Cost.** Two more runs of Git before each that talks to the cluster, and one for each header that the user has set.

**Test.** `TestGitAndGitLFSSendTheUsersHeadersWithOnlyOurAuthorization`.
