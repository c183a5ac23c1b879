# A token can have the refs that others make later unlisted

This bug is open.

**How it showed.** A token made a crowd under `team/`, and another's later `team/fix` was not listed. A token filled nine tenths of the
limit, and the next credential to add over a tenth had its own prefix unlisted. No token should be able to hide others' refs.

**Cause.** A policy unlists prefixes, so that a listing can skip a crowd without reading it. And a crowd is judged by who made the latest refs.

**Fix.** None. The second history is the same, but for its names, as an import of 8,900 branches and then 2,000 by an agent, where the agent's must be
unlisted. So no rule can spare one and not the other. To list a later ref within a crowd takes an exception in the catalog for each, of which a
policy holds a few thousand, or else a scan of the crowd by every listing. That was not tried.

**Cost.** None. Such refs can still be fetched by name, by a mirror and through a `/~` URL.

**Test.** `TestNoTokenHasTheRefsThatAnotherMakesLaterUnlisted` in `internal/service/advertise`, which is expected to fail.
