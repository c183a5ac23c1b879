# Webhook url puts its token in the log

**Found by** a model testing 065f5527 from outside.

**How it showed.** Tokens in a webhook's query, path or user name were in the audit log.

**Cause.** Only a password was hidden.

**Fix.** Only the scheme and host are logged, and the refusal of a bad URL does not quote it.

**Test.** `TestEveryChangeOfAWebhookIsLoggedWithNoSecret`.

**Cost.** Operators must replace the tokens that were logged.
