# Change of webhook secret is not audited

**Found by** a model testing 065f5527 from outside.

**How it showed.** A new secret left no line in the audit log.

**Cause.** Rows were compared after their secrets were blanked.

**Fix.** The rows themselves are compared.

**Test.** `TestEveryChangeOfAWebhookIsLoggedWithNoSecret`.

**Cost.** Nothing.
