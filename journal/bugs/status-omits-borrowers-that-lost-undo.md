# Status omitted borrowers that had lost their undo

- **Found by** a model reading the code of 065f5527.
- **How it showed.** Only in a test of the package: a deleted branch went with the forfeited line that it was built on, and its credential was not named.
- **Cause.** Status listed only the accounts that had been chosen.
- **Fix.** An early retirement that finds such lenders notes whose pins keep them, and status names those too.
- **Test.** `TestStatusNamesWhoeverLosesUndoWithALenderThatIsForfeited`.
- **Cost.** One more scan in that case.
