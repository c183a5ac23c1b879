# An import sent the user's stale Authorization

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** With an old token in `http.extraHeader`, an import ended with "could not read Username", though its own token was sound.

**Cause.** The token's header followed the user's, and a node reads the first.

**Fix.** That for [two Authorization headers](import-sends-two-authorizations.md).

**Cost.** Nothing more.

**Test.** `TestGitAndGitLFSSendTheUsersHeadersWithOnlyOurAuthorization`.
