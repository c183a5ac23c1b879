# A deleted stand-in left clones nothing to check out

**Found by** a model testing 065f5527 from outside.

**How it showed.** The first branch of a repository stood in for trunk, and was deleted. Clones then had an empty tree, though other branches existed.

**Cause.** `HEAD` still named the deleted branch. The pusher was only given advice.

**Fix.** A listing of all branches then gives the first listed one as `HEAD`. Trunk itself does not change: a repository may have only so many former trunks, and any writer could use them up.
So the API, and a fetch of `HEAD` alone, find no default branch until one is pushed or chosen.

**Cost.** None.

**Test.** `first-push-names-trunk.txtar`.
