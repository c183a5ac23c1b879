# One copy, or one address, spoke for an OpenPGP key

- **Found by** a model testing from outside.
- **How it showed.** Under `--signed-by`, a revoked key signed if its old copy came first, and a renewed one could not. A key with a stray subkey was left out in silence, one with an old
  primary address passed for expired, and every key was refused in its last hour. A hardware key's signature without a touch was called wrong.
- **Cause.** The library goes by the first copy and by the primary address, and skips what it cannot read. One time, an hour ahead, judged both the signature's date and the key's expiry.
- **Fix.** `keyring` makes each key the union of its copies, which also mends stored rules. A new rule is refused for a key that cannot be read, by its fingerprint. A key is judged now, or at the
  signature's date if that is up to an hour later. Each refusal names its cause.
- **Cost.** A stored rule now leaves out a key if any of its copies cannot be read, since that one may have the revocation.
- **Tests.** `TestNoOrderOrRepeatOfAKeysCopiesChangesAVerdict`, `TestAKeyThatCannotBeReadRefusesANewRuleAndSparesTheOthersOfAStoredOne`, `TestOnlyAHardwareKeysSignatureCanLackATouch`.
