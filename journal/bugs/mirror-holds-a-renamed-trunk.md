# A mirror held a renamed trunk that was forced

**Found by** a model testing from outside.

**How it showed.** After `repo rename-trunk`, a mirror followed no force-push of trunk, and said that work had been pushed here.

**Cause.** Since [an earlier fix](mirror-forces-a-trunk-that-was-made-here.md) it forces no ref that was made here, and the copy's creator was the administrator.

**Fix.** The copy begins with trunk's owners, and so has its creator.

**Cost.** None. A trunk that 065f5527 renamed still counts as made here, so force it on both sides.

**Test.** `mirror-follows-a-renamed-trunk.txtar`.
