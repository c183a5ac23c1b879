# A log of long messages ended a node

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** One GET listed three commits, each with a message of 100 MB of control bytes. The node passed 4 GiB.
- **Cause.** JSON makes six bytes of each, and the answer was counted only once it had been encoded and copied.
- **Fix.** `budget.Marshal` measures and charges first. Nothing is cut: an answer that does not fit is refused. See [one-allowance](../one-allowance.md).
- **Test.** `TestEveryRouteAndGitCommandChargesForWhatItMakesOfACommit` with `escaped-message`.
- **Cost.** No JSON answer can be over 224 MiB, or about 150 MiB if it is mostly messages.
