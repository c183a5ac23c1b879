# A repeated restore said "Restored" of a repository that had lost its packs

**Found by** a model testing the fixes to restores from outside. The fix that lets a finished restore be run again caused it.

**How it showed.** A restored repository lost its packs. The same command then exited 0, and nothing could be cloned. A file that had been deleted from Git LFS stayed missing too.

**Cause.** The repeat compared refs, settings and credentials, but never asked after what they rest on.

**Fix.** It asks what a resumed restore asks, of every shared line, ref and file in the backup. If any has gone, or the cluster cannot tell, it is refused.

**Test.** `TestARestoreIsNoRepeatOnceWhatTheFirstGaveHasGone`.

**Cost.** A repeat reads one block of each extent. Damage further in, or to the ref log, is for `fsck` to find. A node of 065f5527 reads nothing.
