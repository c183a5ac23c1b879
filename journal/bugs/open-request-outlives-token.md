# A request that was held open outlived its token's expiry, and the key that signed it

**How it showed.** A listing whose last bytes were sent after its token had expired showed a ref that was pushed since. And a
stream of events or a push, under a token that was signed with a stolen key, went on after the issuer had withdrawn that key.

**Cause.** A fetch was checked for expiry only as its headers arrived. A recheck looked at the trust and at the time of
expiry, which the thief had chosen.

**Fix.** A fetch or a listing is checked again once it has been read. A recheck checks the key that signed the token, which is as a rule a
lookup in a cache.

**Cost.** A long push fails if its issuer is down when its keys
have grown old.

**Test.** `TestARequestThatIsHeldOpenPastItsTokensExpiryReadsNothing` and
`TestAnOpenRequestDoesNotOutliveTheKeyThatSignedItsToken` in `internal/server/gateway`.
