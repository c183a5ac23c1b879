# While an issuer's discovery failed, every forged token called it

**How it showed.** A stranger had one node call a trusted issuer 17,000 times in 2 s.

**Cause.** Each discovery made a new limiter, and a failed one was not kept.

**Fix.** There is one limiter for each issuer. The issuer's answer goes to the log, and no longer to the stranger.

**Cost.** None.

**Test.** `TestForgedTokensCallAFailingIssuerSeldom` in `internal/cluster/auth`.

**Found by** the review of bd82da2.
