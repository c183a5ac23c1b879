# A fetch of a branch that had just been listed could wait for minutes behind searches for other ids

**How it showed.** As `nine` read back, a branch was listed by one node and fetched from another, which had not answered after 60 s. Fetched again, it took 79 ms by name, and over 8 s by id.

**Cause.** The branch was at a commit that had been pushed to trunk, which the index leaves out, and trunk had been forced many times since. A search for
a few ids went through the shared lines before the listed tips. After 128 lines it counts as exhaustive, and waits for the next shared search, as stacks from those nodes showed other requests doing.

**Fix.** A fetch with no filter looks at the listed tips first. The tip of an unlisted branch, or one that has moved since, can still wait so.

**Cost.** A fetch by id of a commit that only a shared line holds reads the caller's listing first. The run was not made again.

**Test.** `TestATipThatTrunkOnceHadIsFoundWithoutASearchOfTrunksFormerLines` in `internal/service/fetch`.
