# A refused rename of trunk widens its rules

**Found by** a model testing from outside.

**How it showed.** `rename-trunk` was refused for want of a check. The rule for `main` then bound the other branch too, and nothing had said so. 0.5 changes nothing.

**Cause.** `changeRepo` stores the wider rules before `checkNewTrunk` takes its first look.

**Still open.** No fix has been tried. Make every check that only reads before the first that writes.

**Test.** [The script](../../test/bugs/refused-rename-of-trunk-widens-its-rules.sh).
