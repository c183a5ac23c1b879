# A crash left two credentials with one name

**How it showed.** Two keys were added under one name at once, and one of the two nodes was killed. Both keys stayed, so rules and the
ref log could not tell them apart. With no fault, both could be told that the name was taken, and neither stay. A model testing the promises found it.

**Cause.** An addition stored its credential, looked again, and withdrew it if there was another.

**Fix.** The node checks the name and the ID at one revision of the catalog. The leader, which reads its log from there on anyway, refuses
the addition if any later change took either. Nothing is stored that must be withdrawn.

**Cost.** A proposal has a new field. A leader of an older release ignores it.

**Test.** `TestOfCredentialsAddedAtOnceUnderOneNameOnlyOneIsEverStored` in `internal/cluster/catalog`.
