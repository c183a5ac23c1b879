# The catalog held webhooks' secrets and the merge queue's key in the clear

**Found by.** A model testing 065f5527 from outside.

**How it showed.** `grep` found a webhook's secret, the password of its URL and `landing_key` in each node's copy of the catalog.

**Cause.** They were plain fields of the repository's row. Sealing was something that a new field had to ask for.

**Fix.** Every edit of the catalog now ends in `sealRepos`, which seals any webhook that is not, under a key that outlasts rotations. The edit that begins
format 4 is one, so no migration is needed. The landing key could not simply be sealed: a fresh secret would lose it, and changes would land twice. So a new
repository signs with the cluster's sealed Ed25519 key, and keeps the public half of each that there has been. An older repository must still know its HMACs,
and whatever can check one can make one. So format 5 [retires that key](../retired-landing-key.md).

**Cost.** Format 4. A landed commit's header grows by 96 bytes, and costs an Ed25519 signature to make or check. A fresh secret stops webhooks until they are
set again.

**Test.** `TestTheCatalogHoldsNoSecretAndAFreshOneLosesNoEventOrLanding`, `TestWhatTheCatalogStoresOfALandingKeySignsNothing`, `TestARetiredKeyCannotHaveAChangePassForLanded`.
