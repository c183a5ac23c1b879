# A CI token's change did not land where only gateways could call the issuer

**Found by.** A model testing the fixes to credentials from outside.

**How it showed.** The change had passed, and waited with no reason until its token expired.

**Cause.** The fix of `withdrawn-key-keeps-links-and-changes` had the worker call the issuer itself.

**Fix.** The worker asks a gateway, and calls the issuer only if that cannot tell.

**Cost.** One call between nodes for each key in each round of a queue, while the changes' tokens last.

**Test.** `TestAWorkerThatCannotCallTheIssuerGoesByAGateway`.
