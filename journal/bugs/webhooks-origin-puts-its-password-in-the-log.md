# A password in a webhook's origin reached the audit log

**Found by.** A model testing the fixes to credentials from outside.

**How it showed.** `--origin https://user:password@host` was logged whole.

**Cause.** Only the receiver's URL was taken to hold secrets.

**Fix.** Both addresses are logged by scheme and host, and both are sealed.

**Test.** `TestEveryChangeOfAWebhookIsLoggedWithNoSecret`.
