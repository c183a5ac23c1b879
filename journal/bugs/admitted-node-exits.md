# A node that was removed while it was down exited again after `node admit`

**How it showed.** Started with its folder, it exited with success and said that it must be admitted, so its supervisor left
it down.

**Cause.** It took any change of its ID for a removal, though its tombstone had gone.

**Fix.** Only a tombstone means removal. A node whose cached ID is out of date stops its parts and starts again in the same
process, with the fresh copy, and joins as a new node.

**Cost.** None.

**Test.** `TestANodeThatWasRemovedWhileDownJoinsWithItsFolderOnceAdmitted` in `test/operations/identity_test.go`.

**Found by** the review of bd82da2.
