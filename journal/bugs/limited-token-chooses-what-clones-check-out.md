# A limited token chose what clones check out

**Found by** a model testing the fixes to 065f5527 from outside.

**How it showed.** The branch that stood in for trunk was deleted. A token that was limited to `agents/*` then pushed a branch, and every clone checked that out.

**Cause.** [An earlier fix](deleted-stand-in-leaves-no-head.md) let a listing choose `HEAD`: its first branch, whoever had made that.

**Fix.** `HEAD` is the catalog's trunk again, at every door. The push that deletes a stand-in makes another branch trunk.

| Where the successor could come from | Outcome |
|---|---|
| The first listed branch | The bug. |
| A branch whose owner is an unlimited token | A record names only the root of a minted token, which may be unlimited. |
| A list in the catalog | Each new branch would wait for the catalog. |
| A set in the index, of the latest 32 listed branches that unlimited credentials created | Chosen. It needs no new format. |

If the set has none, or the catalog is away, the next push to a listed branch by an unlimited credential chooses that branch. That also mends a repository of 065f5527.
To create a former stand-in again, [at its last tip](reused-name-takes-head-back.md), gives it its place back, so a deletion can be undone. Stand-ins may use only 8 of the 16 places for former trunks. After that an administrator must choose.

**Cost.** Only while a branch stands in: a read of trunk after each such push, and a write to the index for each push that creates or deletes a listed branch.

**Test.** `first-push-names-trunk.txtar`.
