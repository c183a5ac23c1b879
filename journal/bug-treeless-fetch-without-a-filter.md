# A `tree:0` clone cannot fetch a revert without its filter

This bug is open.

**How it showed.** A `tree:0` clone fetched through a second remote, or with `--no-filter`, after a commit had brought back an old version of a file.
Git failed with "did not send all necessary objects", and changed no ref. Git's own server serves both. A tester of Git's clients found it.

**Cause.** Nothing in the request says that the client is partial, so it is not sent what the history of its haves holds. Git's server leaves out only
what the trees of the boundary's commits hold. The client lacks the old tree, and so cannot tell that the file is promised to it.

**Fix.** None was tried. Every fetch that has a revert or a rename would have to compare trees, as a shallow one does, and send old files again to clients that have them.

**Cost.** None. The fetch works with `--filter=tree:0`.

**Test.** `treeless-fetch-without-a-filter.txtar` in `test/scenarios/testdata`, which is expected to fail.
