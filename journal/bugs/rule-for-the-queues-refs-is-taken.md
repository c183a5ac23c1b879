# A rule for the queue's names was taken, and restricted no one

**Found by.** A model testing the fixes to credentials from outside.

**How it showed.** After `policy set demo refs/for/main --pushers NAME`, any writer could land.

**Cause.** The pattern was a sound name, though no ref can have it, and no rule governs the refs that the queue makes.

**Fix.** Such a rule is refused, and `status` names those that are stored.

**Test.** `TestARuleForTheQueuesNamesIsRefused`.
