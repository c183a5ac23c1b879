# A purge left a dropped candidate in service

- **Found by** a model testing c794797d from outside.
- **How it showed.** After a change was withdrawn and its branch purged, a read token still fetched the secret by the candidate's id.
- **Cause.** The queue's copies were sought only on trunk.
- **Fix.** They are sought on every line. The purge also drops the queue's pins that hold the history, unless their branch has it too, and then searches again.
- **Test.** `TestEachRefThatServesAPurgedSecretIsNamed`, `ref-purge-candidates.txtar`.
- **Cost.** Those changes cannot be restored. Each further pass takes over a second.
