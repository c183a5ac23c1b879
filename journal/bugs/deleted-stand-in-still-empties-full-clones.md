# After a stand-in was deleted, only some clones had a HEAD

**Found by** a model testing the fixes to 065f5527 from outside.

**How it showed.** A plain clone checked out a branch. A shallow one from the `/~` URL was empty, `git fetch URL HEAD` failed, and the API called the repository empty.

**Cause.** One kind of listing chose a `HEAD` of its own. Everything else went by trunk.

**Fix and cost.** [Another branch becomes trunk](limited-token-chooses-what-clones-check-out.md).

**Test.** `first-push-names-trunk.txtar`.
