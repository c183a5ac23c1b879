# A forced-off edit returned from a squash of an old squash

**Found by** a model testing the fixes to the merge queue from outside.

**How it showed.** Release 065f5527 squashed a commit onto one branch. After the upgrade that was squashed onto trunk, and forced off. A waiting change then landed the commit again.

**Cause.** Any [list of parts](common-message-drops-a-strangers-change.md) was taken to be whole, though no one knows the parts of an old squash.

**Fix.** The list has the zero id in the place of those. A squash with that mark is also judged by its messages and paths. To list nothing would have lost the ids that are known.

**Cost.** Any copy whose message has two paragraphs looks like an old squash. So forcing off a squash of one can drop a change that only shares a message and a file with it.

**Test.** `TestASquashOfOneThatListsNoPartsIsKnownByItsMessagesAndPathsToo`.
