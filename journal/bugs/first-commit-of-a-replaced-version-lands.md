# The first commit of a replaced version lands

**Found by** a model testing from outside.

**How it showed.** A version of two commits was pushed with `-o change`, and another change was built on its first commit. A new version replaced it, and said nothing of the other change. That landed the old commit, and the fix was dropped as a conflict. Release 0.5 has it too.

**Cause.** `newRevision` gives the name to the tip alone, so nothing ties the old first commit to the new one.

**Still open.** No fix has been tried. When a version is replaced, also replace or name the pusher's changes that have a commit which it brought, and which the new version lacks.

**Test.** [The script](../../test/bugs/first-commit-of-a-replaced-version-lands.sh).
