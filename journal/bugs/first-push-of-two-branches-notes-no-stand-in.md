# A first push of two branches noted no successor

**Found by** a model testing the fixes to 065f5527 from outside.

**How it showed.** After `git push --all` to a new repository, the stand-in was deleted, and clones checked out nothing.

**Cause.** One function both noted candidates and chose among them, and it ran only once there was a stand-in.

**Fix.** Candidates are noted whenever no one has chosen trunk.

**Cost.** A write to the index in the first push.

**Test.** `first-push-names-trunk.txtar`.
