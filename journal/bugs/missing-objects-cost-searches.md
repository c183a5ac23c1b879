# Requests for what does not exist took a minute, and most reads of packs

**How it showed.** In `trust-disks`, pushes hung for 60 s during a resize and a rolling restart, which broke `gentle`. We first suspected the resize.
But such pushes came throughout the run, and each built on a commit that had been reclaimed. Later in that run the cores were full, and `fsck` missed its limit.

**Causes.** A push that lacked an object searched up to 4,096 listed refs, one after another, and did so again for each delta that waited for it.
And a fetch of a commit that does not exist searched 128 shared lines, in case the id was a file's. In `nine` that was about 85% of the blocks that missed the caches,
and two thirds of 6,500 reads of packs a second. CPU profiles hid this, since the reads run on other goroutines and nodes. A profile of allocations showed it.

**Fix.** A push searches the listed refs side by side, in vain at most once for a ref or an object, and not at all if they are too many to have been shown to it, or if a parent is missing.
A fetch with no filter searches the shared lines only if the index has failed it, and its listing only if that has at most 128 refs. With a filter, as every partial clone gives, it still searches them all.
We first kept the 8 latest shared lines and the first 128 listed refs, which still made half of the misses.

**Cost.** Among over 128 listed refs, a tree or file that trunk lacks is found by id only with `--filter`. Before, that depended on the branch's name.

**A wrong first fix.** One flag ended the search for the whole push, though its refs succeed or fail on their own. So a broken ref got a sound one refused.
The flag is now the ref's, and the push shares only the ids that it has missed. Refs that lack different objects each pay for a search, within the push's budget.
A delta whose base is nowhere still fails the whole pack, as in Git.

**Tests.** `TestWhatAPushThatLacksObjectsCosts`, `TestABrokenRefEndsNoSearchForASoundOneOfItsPush` and `TestACommitThatDoesNotExistCostsNoSearchOfTheSharedLines`.
