# A key that its issuer had withdrawn stayed good

**How it showed.** Tokens that were signed with it were accepted for as long as no other signature failed.

**Cause.** A node read an issuer's keys again only when it met one that it did not know.

**Fix.** An issuer's keys are believed for 20 minutes, and each request looks up the key that signed its token.

**Cost.** An issuer that is down for longer than that keeps its jobs out. A node that uses it calls it twice in two minutes.

**Test.** `TestAKeyThatItsIssuerWithdrawsStopsWorking` in `internal/cluster/auth`.
