# An upgrade made a stand-in's successor trunk for good

**Found by** a model testing from outside.

**How it showed.** After an unrelated edit of policy through a node of 065f5527, clones checked out a protected stand-in though `main` had been pushed.

**Cause.** [An earlier fix](protected-successor-keeps-main-from-being-trunk.md) stored a field before format 4, and the old node dropped it.

**Fix.** A branch that needs that field follows a stand-in only from format 4. To take a dropped field for "the rule was there before" would have undone an administrator's choice instead.

**Cost.** Until `upgrade finish`, clones check out nothing if only such branches are left, as in 065f5527. The push that deletes the stand-in says so.

**Test.** `TestABranchWithARuleStandsIn`.
