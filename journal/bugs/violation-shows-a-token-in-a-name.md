# A rule's violation showed a token that was in a branch's name

- **Found by** a model reading the code.
- **Cause.** Only paths were redacted.
- **Fix.** The log of violations redacts the ref, the user name and the message too.
- **Test.** `TestAViolationKeepsNoSecretThatIsInAName`.
