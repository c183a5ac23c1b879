# Two listings in a row differed in a named branch

**Found by** the long listing games, at 2f76263a.

**How it showed.** In games 1300 and 1301 of `usual-6`, a user's `git fetch --prune` was not listed `agents/1`, which `git ls-remote` had just shown.
That user had only named the branch, and another had deleted it and made it again.

**Cause.** Those two runs were never traced. But such a ref is listed by its hint alone, and there were three ways to miss that:

- A push removed the hint of a ref that it saw to be absent.
- A listing took a read that reached no quorum for the whole.
- A writer's fetch waited only 250 ms for its hint, and a reader's not at all.

**Fix.** The hint of a fetch leaves only by its age. For an unlisted ref it is synced on a quorum and read from one, or the fetch fails. See [the options](../named-refs.md).

**Cost.** A fetch that names an unlisted ref waits for a sync. Where a prefix is unlisted, a clone or plain fetch waits 4 s if its caller's part of the index has no quorum, and [may then fail](recovered-survivor-serves-no-clone.md).

**Test.** `TestAListingHasTheLatestOwnedAndNamedRefsOrFails` and `TestWithoutTheIndexOnlyAFetchThatNeedsAHintFails`.
