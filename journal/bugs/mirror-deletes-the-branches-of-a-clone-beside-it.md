# A mirror deletes the branches of a clone beside its server

**Found by** a model testing from outside.

**How it showed.** The working clone `app` was imported, with a branch and a commit of its own. A mirror of `app.git`, in the same folder, deleted the branch, forced trunk back, and said that it was in step. Only `ref restore` or the clone brings them back.

**Cause.** An import and a mirror mark their refs with a hash of their source, which drops a final `.git`. So `app/.git` and `app.git` are one place. An SSH user is dropped too, which was not tried.

**Fix.** An import's ref [needs an agreement](mirror-of-upstream-deletes-a-forks-branches.md). Two mirrors clashed likewise, so a place now tells `app` from an `app.git` that exists beside it, and one SSH user's home from another's.

**Cost.** The default name of such a mirror changes. It takes over the refs of its former name as it does an import's, and [keeps its agreements](mirror-forgets-its-agreements.md).

**Test.** `mirror-takes-over-from-an-import.txtar`, `TestRepositoriesWithLikeNamesAreTwoPlaces`.
