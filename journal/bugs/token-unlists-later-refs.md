# A token can have the refs that others make later unlisted

**How it showed.** A token made a crowd under `team/`, and another's later `team/fix` was not listed. A token filled nine tenths of the
limit, and the next credential to add over a tenth had its own prefix unlisted. No token should be able to hide others' refs.

**Cause.** A policy unlists prefixes, so that a listing can skip a crowd without reading it. And a crowd is judged by who made the latest refs.

**Fix.** The search for crowds is gone, and only [named prefixes](../named-prefixes.md) are unlisted.

**What failed before.** The second history is the same, but for its names, as an import of 8,900 branches and then 2,000 by an agent, where the agent's must be
unlisted. So no rule can spare one and not the other.

For the first history, a crowd's rule was made to name its makers, and a push by anyone else added its new refs to the rule's exceptions, up to a tenth of the
limit. That listed `team/fix`, and broke no test of the package. But with a limit of 100, a second token then made 30 refs under `team/`. The first ten each
changed the catalog, which has every node list the repository afresh. They used up the exceptions, and a third credential's `team/fix` was unlisted as before.
A fleet whose token is replaced would do just that, so the change was not kept. Without a bound the policy fills instead, at 256 KiB.

The two kinds of ref were then stored apart, in 790569d8. A ref that anyone but a crowd's makers created under its prefix got a stub: a copy of its tip that sorts apart from the
crowd, and is written by the same swap. Listings read the stubs too. That listed `team/fix`, and a model found no wrong tip in 12,548 listings under faults. **It was undone,** for what the model found besides:

- The token that replaced a fleet's had its 9,000 new refs listed, under a prefix that was unlisted. A releaser's 1,100 tags then took the listing past its limit, and were unlisted for good.
  So an ordinary change of token did what until then took a hostile one.
- Eighteen tokens that were confined to `feature/bot-*` had all of `feature/` unlisted, with people's branches.
- Its new format failed pushes through nodes that were not yet upgraded, and an older command line dropped the makers from the policy.

To judge those refs apart from the rest might mend the first two, and was not tried. The stubs also missed a ref that was made while a verdict spread, and did nothing for the second history.

**Cost.** A fleet with other names needs one `--unlist`.

**Test.** `TestNoTokenChoosesWhatIsUnlisted` in `internal/service/advertise`.
