# A protected successor kept main from becoming trunk

**Found by** a model testing the fixes to 065f5527 from outside.

**How it showed.** A branch with a rule took the place of a deleted stand-in. Clones still checked it out after `main` was pushed.

**Cause.** A rule on a stand-in counts as an administrator having chosen it as trunk. That held even for a rule from before the branch stood in.

**Fix.** The catalog notes the rule that a successor has. Only a later rule of its own, or a later limit on who may push or how where it had none, makes it stay. To pass over protected branches would have left clones empty where there is no other.

**Cost.** One more field in the catalog. A node of 065f5527 drops it, so [it is relied on only from format 4](upgrade-makes-a-successor-trunk-for-good.md).

**Test.** `first-push-names-trunk.txtar`.
