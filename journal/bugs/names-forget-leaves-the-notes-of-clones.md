# `names forget` left the notes of clones

**Found by** a model testing from outside.

**How it showed.** `names list` showed a live token's notes as another credential that was gone, and `names forget` left them.

**Cause.** They are a set named "ID clones", and whole names were compared.

**Fix.** A set is held by its name up to the blank, there and in the shard's rations.

**Cost.** None.

**Test.** `TestACredentialsNamesAreWeighedAndDroppedWhereverTheyLie`.
