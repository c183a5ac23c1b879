# Repeated restore drops a later push

**Found by** a model testing 065f5527 from outside.

**How it showed.** The repeat of `ref restore REF ID` forced a later push off, once the grace period of what it had undone was over.

**Cause.** The guard against repeats returned at once if the ref had no recent pin.

**Fix.** It asks in any case whether the tip reaches the wanted commit, and then refuses.

**Test.** `TestARepeatedRestoreDropsNoLaterPushOnceNoPinIsLeft`.

**Cost.** One search. To wind a branch with no recent pin back to an ancestor now takes `ref set`.
