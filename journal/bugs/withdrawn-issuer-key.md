# A key that its issuer had withdrawn stayed good

**How it showed.** Tokens that were signed with it were accepted for as long as no other signature failed.

**Cause.** A node read an issuer's keys again only when it met one that it did not know.

**Fix.** An issuer's keys are kept for ten minutes, and so is a signature that they bore out.

**Cost.** An issuer that is down for longer than that keeps its jobs out. Each node calls it twice in ten minutes.

**Test.** `TestAKeyThatItsIssuerWithdrawsStopsWorking` in `internal/cluster/auth`.
