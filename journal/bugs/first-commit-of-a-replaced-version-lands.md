# The first commit of a replaced version lands

**Found by** a model testing from outside.

**How it showed.** A version of two commits was pushed with `-o change`, and another change was built on its first commit. A new version replaced it, and said nothing of the other change. That landed the old commit, and the fix was dropped as a conflict. Release 0.5 has it too.

**Cause.** `newRevision` gives the name to the tip alone, so nothing ties the old first commit to the new one.

**Fix.** A commit's note keeps the name of the change that first brought it, and it is [a part of that](../commits-keep-their-past.md#names). A version that lacks a part replaces its pusher's stacks on it,
and a later stack on it is refused. A stack on a part that was dropped on purpose is replaced too, and the push says so.

**What that broke,** as a model testing from outside found: commits that were split off under a new name went back to the old one when their tip was amended, whose next version then dropped them. Their notes now take the new name.

**What that left,** by a second reading: a stack that waited already kept the old name for its parts. A version under the new name then left it to land the old commit, and one under the old name replaced it.
A split now rewrites the waiting records that have its parts, since the notes may expire while those wait. That reads the whole queue once. An admission that rests on named parts reads their notes twice, in case it races a split.

**Test.** `TestAStackThatWaitsFollowsTheCommitsThatAreSplitOffBeneathIt`, `TestCommitsThatWereSplitOffStayWithTheirNewChangeWhenItIsAmended`, `TestAVersionReplacesTheStacksOnWhatItLeavesOut`, `TestAPartThatHasBecomeAChangeOutlastsItsFirstOne`, and the property of random stacks.
