# Open: a deepened clone's boundary differs from stock Git's

**How it shows.** At 2f76263a, step 1,390 of the game `tiny-6/1201` is `git -c protocol.version=0 fetch --deepen=2 origin`, in a shallow clone with merges whose trunk has been forced.
Both twins succeed, have the same refs and pass `git fsck`. But their two shallow commits differ, and each has two commits that the other lacks.
Stock Git's twin is shallow at both a merge and that merge's child. Coppice's went past both, and stopped two commits sooner on another path.

**The cause is not known,** nor which is right. The test already excuses stock Git for counting `--deepen` from the nearest shallow commit alone, and this may be a form of that.
The transcript fails in the same way when it is replayed, and against b605db86 too.

**Test.** `make differential SEED=1 ONLY=tiny-6/1201`, though a seed may drift.
