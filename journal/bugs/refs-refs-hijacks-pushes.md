# A writer's ref `refs/refs/for/main` swallowed everyone's changes for the merge queue

**How it showed.** Pushes to `refs/for/main` succeeded, moved that ref, and landed nothing.

**Cause.** Git looks for a destination under all its rules, even one that is given in full. Two of the four namespaces were not
reserved.

**Fix.** `refs/refs` and `refs/remotes/refs` are reserved too. So is a branch `heads/X` if X is trunk or is protected, since
it made everyone's `git push origin HEAD:heads/X` fail as ambiguous.

**Cost.** None.

**Test.** `doubled-refs-prefix.txtar` in `test/scenarios/testdata`.

**Found by** the review of bd82da2.
