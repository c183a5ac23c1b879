# A deleted stand-in left clones nothing to check out

**Found by** a model testing 065f5527 from outside.

**How it showed.** The first branch of a repository stood in for trunk, and was deleted. Clones then had an empty tree, though other branches existed.

**Cause.** `HEAD` still named the deleted branch. The pusher was only given advice.

**Fix.** At first a listing of all branches gave the first listed one as `HEAD`. That caused three bugs. Now [another branch becomes trunk](limited-token-chooses-what-clones-check-out.md).

**Test.** `first-push-names-trunk.txtar`.
