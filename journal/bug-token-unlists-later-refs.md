# Open in part: a token can have the refs that others make later unlisted

**How it showed.** A token made a crowd under `team/`, and another's later `team/fix` was not listed. A token filled nine tenths of the
limit, and the next credential to add over a tenth had its own prefix unlisted. No token should be able to hide others' refs.

**Cause.** A policy unlists prefixes, so that a listing can skip a crowd without reading it. And a crowd is judged by who made the latest refs.

**Fix.** For the first history, a crowd's rule names its makers. A ref that anyone else creates under its prefix gets a
[stub](../docs/design/listings.md#how-a-prefix-becomes-unlisted), which is a copy of its tip that sorts apart from the crowd and is written by the same swap.
Listings read the stubs too. Such refs count toward the limit, so the token that replaces a fleet's becomes a crowd in its turn, and takes nothing from a third.

**What is left.** The second history is the same, but for its names, as an import of 8,900 branches and then 2,000 by an agent, where the agent's must be
unlisted. So no rule can spare one and not the other.

A ref is also neither an exception nor spared if it is created after a review has read the prefix, through a node that has yet to hear of the verdict.
A developer found that by reading. To close it would take a fence before each verdict, which stops every push through a node that is cut off from the catalog,
or a stub for every listed ref. Neither was built. Delete such a ref and push it again, or use `--list`.

**Attempts that failed.** A push by another first added its new refs to the rule's exceptions, up to a tenth of the limit. Each changed the catalog, which has
every node list the repository afresh. A second token used the exceptions up, and a third credential's ref was unlisted as before.

With stubs, a later crowd at first got narrow prefixes of its own, to keep clear of others' refs. A wider one then replaced those, and 78 refs of an earlier crowd
became exceptions for good. A later crowd now joins the rule that spared it.

**Cost.** Where a rule names makers, a refresh makes two calls at once to each shard, and not one. An update of a spared ref reads its stub first, which is one more round trip.
Each time that a fleet's token is replaced, its new refs are listed until they take the listing to its limit, unless an administrator has unlisted the prefix.
A stub, and the record of its ref, have format 4, which an older release refuses to read. A crowd that an older release unlisted spares nothing.

**Test.** `TestARefThatAnotherMakesUnderACrowdsPrefixStaysListed` and those after it in `internal/service/advertise`, and `crowd.txtar`.
`TestNoTokenHasTheRefsThatAnotherMakesLaterUnlisted` is expected to fail, for both things that are left.
