# A leaked secret's token outlived a change of the secret

**How it showed.** After every node was given a new secret, the old secret's token still administered the cluster, and the new one's was refused.

**Cause.** The first token was stored by its hash, like any other.

**Fix.** It counts only on nodes that hold its secret. See [secret-rotation](../secret-rotation.md).

**Test.** `TestASecretThatIsReplacedOutrightOpensNothing` in `test/operations`.
