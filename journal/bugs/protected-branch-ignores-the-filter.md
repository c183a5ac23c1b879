# A filter left out none of a protected branch's files

**Found by** a model testing 065f5527 from outside.

**How it showed.** A `blob:none` or `blob:limit` clone of a branch with `--no-force --no-delete` was sent all of that branch's files, unless another branch had been built on it.

**Cause.** Files are left out only from shared lines, since only those can be found by a file's id. Nothing shared a line for its rule's sake.

**Fix.** A filtered fetch shares the line of each such branch that it wants. That covers old branches, and rules that are set later, with no worker.
To share at each push would have taken forwarding and bundles from every protected branch, whether or not anyone filters it.
A fetch with 32,768 wants or more is sent those files, since a search could not go through all its branches.

**Cost.** One read and one swap for each branch, once. If either fails, the files are sent. The branch's later pushes cost what those of any shared line do.

**Test.** `TestAFilterLeavesOutTheFilesOfAProtectedBranchAndTheyCanBeFetchedLater`.
