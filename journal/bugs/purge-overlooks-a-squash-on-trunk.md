# A purge overlooked a squash on trunk

- **Found by** a model testing c794797d from outside.
- **How it showed.** It said that no other ref held a branch whose secret the queue had put on trunk.
- **Cause.** It sought only the history's oldest commits and tips, and only in trunk's index, which lacks a squash's parts.
- **Fix.** It reads the commits of every line, but for those that the history rests on, and also seeks the originals of its own copies. Past 50,000 it says that it is unsure.
- **Test.** `ref-purge-copies.txtar`, `TestEachRefThatServesAPurgedSecretIsNamed`, `TestAPurgeFindsACopyAnywhereOnALongBranch`.
- **Cost.** Another scan, and a read of each branch's own commits. A large repository is always unsure about branches other than trunk.
