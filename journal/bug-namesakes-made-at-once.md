# A protected ref and its namesake can both be made at the same moment

**How it showed.** This bug is open. A writer's tag and a protected branch of the same name are created at once, and both pushes
succeed.

**Cause.** Each creation [reads the other's record](bug-tag-before-protected-branch.md) just before its own swap. The two are in
different slots, so no one swap can check both.

**Fix.** None yet. It needs a claim on the name, as directory markers have.

**Cost.** None.

**Test.** `TestOfTwoNamesakesThatAreMadeAtOnceOneIsRefused` in `internal/service/push`, which is expected to fail.
