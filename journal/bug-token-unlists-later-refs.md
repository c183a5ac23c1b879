# A token can have the refs that others make later unlisted

This bug is open.

**How it showed.** A token made a crowd under `team/`, and another's later `team/fix` was not listed. A token filled nine tenths of the
limit, and the next credential to add over a tenth had its own prefix unlisted. No token should be able to hide others' refs.

**Cause.** A policy unlists prefixes, so that a listing can skip a crowd without reading it. And a crowd is judged by who made the latest refs.

**Fix.** None. The second history is the same, but for its names, as an import of 8,900 branches and then 2,000 by an agent, where the agent's must be
unlisted. So no rule can spare one and not the other.

For the first history, a crowd's rule was made to name its makers, and a push by anyone else added its new refs to the rule's exceptions, up to a tenth of the
limit. That listed `team/fix`, and broke no test of the package. But with a limit of 100, a second token then made 30 refs under `team/`. The first ten each
changed the catalog, which has every node list the repository afresh. They used up the exceptions, and a third credential's `team/fix` was unlisted as before.
A fleet whose token is replaced would do just that, so the change was not kept. Without a bound the policy fills instead, at 256 KiB. What is left is
for every listing to scan the crowd, or for unlisted refs to be stored apart from listed ones, which was not tried.

**Cost.** None. Such refs can still be fetched by name, by a mirror and through a `/~` URL.

**Test.** `TestNoTokenHasTheRefsThatAnotherMakesLaterUnlisted` in `internal/service/advertise`, which is expected to fail.
