# A deleted stand-in broke clones in protocol version 0

**Found by** a model testing [an earlier fix](deleted-stand-in-leaves-no-head.md) from outside. It was never released.

**How it showed.** Once the branch that stood in for trunk was deleted, every clone in version 0 failed.

**Cause.** `HEAD` had the id of another branch, but the capability `symref` still named trunk.

**Fix.** Both come from the listing.

**Cost.** None.

**Test.** `first-push-names-trunk.txtar`.
