# A change landed without its undo of a part of a squash

**Found by** a model testing from outside.

**How it showed.** A commit added a file, and landed beneath a squash. Another change was built on that commit, and deleted the file. It landed as a squash or a merge, and trunk kept the file.

**Cause.** A squash stands only for its last commit. So the merge base lay before the addition, and from there the deletion cancels it. Git's merge does the same.

**Fix.** Such a change is refused, and told to rebase. A rebase lands the deletion.

| Way | Why, or why not |
|---|---|
| Take the part as the merge base | The squash may have undone some of the part, which the change would then lose. |
| Search the branch for squashes at every merge | It reads each commit since the fork. |
| **Search only if the merged tree lacks an undo that the change makes** | Chosen. Nearly every change is cleared by its own folders. |

A squash of 065f5527 lists no parts, and is known by its message.

**Cost.** A merge or squash of several commits reads the folders that each one changes. A commit costs two more merges if both the branch and a later commit change one of its files.
A change that would lose an undo, or has over 32 such commits, also reads the queue's commits since its fork, on its own budget. Nothing was timed.

**A file that was renamed since** stayed until 0.6, as it does with Git, because no tree shows the loss. Now any commit that adds a file which its change deletes is sought among the squashes,
so such a change reads the queue's commits since its fork. To have every squash stand for the parts that it keeps was tried first, and missed a part of which the squash had undone something else.

**A limit.** The file stays, as with Git, if the author merges the squash and so brings it back.

**Test.** `TestAChangeNeverLandsWithoutItsUndoOfAPartOfASquash`, and the four after it.
