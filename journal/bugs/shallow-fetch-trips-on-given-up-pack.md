# Shallow fetches failed, though they needed nothing of a lost pack

**How it showed.** Trunk was forced back past a lost pack, and `fsck` passed. `--depth`, `--deepen` and `--shallow-since` then failed in every full clone, and so did
any fetch in a shallow clone of what trunk had dropped, with "the server has lost part of this history". A model testing the operator's tools found it.

**Cause.** [The earlier fix](pull-fails-after-giving-up-lost-pack.md) covered only the search for haves. A walk also looks for copies of a commit past what is
borrowed of a line, goes down the history of the client's commits, and compares what it sends with those commits. Any failure there ended the fetch.

**Fix.** A search for a copy that meets a lost pack is repeated within what is borrowed. The walk of the client's history passes over such a pack. If a comparison meets one,
the walk is made again without the client's commits, and an object whose delta base is lost is sent whole.

A model testing that fix found two more ways. A long walk looked an id up in the whole of a line that it had sent part of, and now stops at the last position sent. And `--deepen` or
`--unshallow` failed if any commit of the boundary was in the lost pack of a deleted branch. That commit now stays where it is, once the pack is known to be lost.
Another model found that they still failed if the line was a former one of trunk, since the search first tried to make a filter of all of it. It now goes on without one.

**Cost.** Such a fetch may be sent objects that it has. One that does need a lost pack may be planned twice before it fails.

**Test.** `TestShallowFetchesGoOnOnceTrunkIsForcedBackPastALostPack` and those after it, in `internal/service/fetch`.
