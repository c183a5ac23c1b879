# A `tree:0` clone cannot fetch a revert without its filter

**How it showed.** A `tree:0` clone fetched through a second remote, or with `--no-filter`, after a commit had brought back an old version of a file.
Git failed with "did not send all necessary objects", and changed no ref. Git's own server serves both. A model testing Git's clients found it.
Another found that a `blob:none` clone with `transfer.fsckObjects` fails likewise, with "did not receive expected object".

**Cause.** Nothing in the request says that the client is partial, so it is not sent what the history of its haves holds. Git's server leaves out only
what the trees of the boundary's commits hold. The client lacks the old tree, and so cannot tell that the file is promised to it.

**A failed attempt.** A fetch with haves and no filter read the root of every position in its gap. If any commit was not *complete*, it walked, as a shallow fetch does,
in place of copying. That mended both cases and passed the tests of `fetch`, and a fetch of 300 of Coppice's own commits was no larger. But a full clone's walk gives way
to copying after 16,384 commits, so a revert followed by 17,000 commits still failed. The change was not kept. It would also send every ordinary fetch that has a revert or
a rename through the walk, which was not tried under faults, with a mirror's many wants, or against the budget of a request in a huge repository.

**Fix.** The gap is still copied. Before it go the objects from outside the gap that each commit which is not complete adds to its parents.
Only those commits are compared, by the picker of shallow fetches, which leaves out what was renamed or copied.

At first copies were sent all the same: 4 MB for a copied folder, where 5 KB will do. The price of leaving out either is that a partial clone which has no checkout, drops its filter
and sets `transfer.fsckObjects` still fails on a folder that one commit both edits and renames or copies.
Tried with Git 2.39 and 2.56, Git's own server serves the rename, since it sends the folder again. But it fails such a clone at a plain edit of one file among several.

**Cost.** A fetch with haves reads the root of each position in its gap, and the trees that its reverts and renames change. A full clone is sent a reverted file again,
as it is by Git's own server. The time was not measured.

**Test.** `treeless-fetch-without-a-filter.txtar` and `blobless-fetch-without-a-filter.txtar` in `test/scenarios/testdata`.

**Later.** With Git 2.56, twelve such clones fetched an edit, a rename or a copy of a flat folder of 2 or 30 files. All failed, from Coppice and from Git's own server alike.
To serve them, every full clone would have to be sent each changed folder whole. `checking-fetch-without-a-filter.txtar` is expected to fail.
