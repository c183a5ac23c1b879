# A mirror deletes the branches of a clone beside its server

**Found by** a model testing from outside.

**How it showed.** The working clone `app` was imported, with a branch and a commit of its own. A mirror of `app.git`, in the same folder, deleted the branch, forced trunk back, and said that it was in step. Only `ref restore` or the clone brings them back.

**Cause.** An import and a mirror mark their refs with a hash of their source, which drops a final `.git`. So `app/.git` and `app.git` are one place. An SSH user is dropped too, which was not tried.

**Still open.** No fix has been tried. Go by the Git directory that a folder resolves to.

**Test.** [The script](../../test/bugs/mirror-deletes-the-branches-of-a-clone-beside-it.sh).
