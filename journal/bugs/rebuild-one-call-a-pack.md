# Two wiped nodes took 36 s to copy 40,000 packs each

**How it showed.** `five-replicas` broke `recovery` at `cut-and-wipe`, 13 minutes into a run, on cores that were full.

**Cause.** Most packs are a few KiB. For each, a node called itself, looked for the pack on its own disk twice, and then called a peer.

**Fix.** A replica rebuild first gathers small packs, up to 128 to a call. Whatever that does not get is copied as before, so only the plain path
decides that a pack is lost.

**Cost.** One new call. An older peer refuses it, and is then read as before.

**Test.** `TestGatherGetsThePacksThatSomeNodeHasSoundAndNoOthers` in `internal/store/packstore/nodes`.
