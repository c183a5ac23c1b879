# A `tree:0` clone was sent a branch's files again with each tree that it asked for

**How it showed.** A long-lived, unprotected branch had 120,000 files that trunk lacked. In a `tree:0` clone, `git log --raw -4` took 66 MB in place of 16.
A model testing [the fix that caused it](deleted-topic-breaks-partial-clone.md) found it.

**Cause.** Git asks for a missing tree with the filter `blob:none` and no haves. So it was treated as a blobless clone, which is sent the files that may not last.

**Fix.** A request with no haves, for trees and blobs alone, is sent no other blob of a shared line. Its client already does without that branch's trees.

**Undone in 0.6,** since such a clone [could then lose those files](treeless-clone-loses-files-of-a-deleted-base.md). Protect a long-lived branch, and its files are left out again.

**Test.** `TestATreelessCloneThatAsksForATreeIsSentNoFileOfAProtectedBranch` in `internal/service/fetch`.
