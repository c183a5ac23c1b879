# After a disaster, pushes that rested on what was lost filled the cores, and a mend crawled

**Open** until that run passes. [Its latest runs](../fault-runs-for-0.6.md) had four cores. `disasters-grace`, which failed in the same way, now passes.

**Found by** `make faults SEED=2 ONLY=disasters-six`, by the rule `mended`. An even seed unlists the branches.

**How it showed.** The checker's clients go on building on commits that a recovery has undone, or whose packs are lost. As the repository grew, a mend took 37 s, then 191 s, and then over its 270.
In a second run, 2,545 pushes were told "the server has lost part of this history" after 26 s on average, and 1,468 had no answer in 60 s.

**Cause,** from the nodes' stacks. A push that lacks an object searches up to 4,096 refs that it may have been shown, the unlisted ones too (`addListedHolder`). One whose parent is missing was spared that,
but only if it had one ref, and the search for that parent had met no error. A lost pack or a severed line is such an error, so after a disaster no push was spared.

**Fix.** A parent that could only be in a lost pack or a severed part counts as missing. The unlisted refs are searched only if no parent is missing, and no line has failed.

That left pushes at 23 s in a third run, opening the lines of every ref that their caller was shown. A push that cannot succeed now skips those too.

**In 0.6,** stacks showed four more causes.

| Cause | Fix | Test |
|---|---|---|
| A branch that was pushed to an undone commit, with no pack, was sought as a tree or a blob through every ref | Only a tip that may be one is | Two new cases of the test below |
| A thin push was spared its search only if it had one ref | It is if each of its refs rests on a missing parent | Its cases of two refs, which are now shown other refs too |
| Clients whose trunk was undone fetch everything, and are slow. Each then scanned every reader's leases, which took a sixth of the nodes' time | A node's readers share those scans | `TestSlowReadersOfDroppedHistoryShareTheirScansOfTheLeases` |
| Each `fsck` of a mend made two serial scans for owners first, which took 75 s | They run beside the rest | `TestTheRefsDoNotWaitForTheCheckOfTheirOwners` |

With all four, the rescue still took over 270 s on four cores. Fetches of whole histories and the swaps of their leases fill those, and a few pushes still search other refs.

A branch that is pushed to a tree of some far ref is now told that the object is missing, and not that it is no commit. A slow reader may give up dropped history half a second later for each shard.

**Wrong guess.** We first meant to search a prefix only for some minutes after it was unlisted. That needs a new field and a clock, and would have left the listed refs as slow.

**Cost.** A shallow push that rests on a ref which was unlisted while it ran must be sent again, if another of its refs is broken or a line at hand has a lost pack.

**Test.** `TestAPushThatRestsOnWhatADisasterTookSearchesNoOtherRefs`.
