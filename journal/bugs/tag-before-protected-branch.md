# A writer's tag, made first, stood in for a protected branch of the same name

**How it showed.** `git fetch URL release/2` gave the writer's commit.

**Cause.** The branch was looked for when the tag was pushed, and nothing looked for the tag when the branch was made.

**Fix.** The creation of a ref is refused if it has a namesake and either is protected. The check comes just before the swap,
since a client can hold a push open. [That left a race](namesakes-made-at-once.md).

**Cost.** The creation of a protected branch other than trunk reads six records, and needs their shards. A writer can take a name
first, and an administrator must then delete that ref.

**Test.** `namesake-of-a-branch.txtar` in `test/scenarios/testdata`.

**Found by** the review of bd82da2.
