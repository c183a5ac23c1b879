# The merge queue landed a conflict between a renamed link and a submodule

**How it showed.** Trunk renamed a symbolic link, and a change made it a submodule. Git calls that a conflict of distinct types.

**Cause.** `followRenames` asked only whether both sides were regular files, or neither.

**Fix.** Two sides that are not both regular files must have the same mode.

**Cost.** None.

**Test.** `landing-a-link-made-a-submodule.txtar` in `test/scenarios/testdata`.

**Found by** the review of bd82da2.
