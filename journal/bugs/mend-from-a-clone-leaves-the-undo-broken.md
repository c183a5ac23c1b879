# A mend from a clone does nothing for a deleted branch

**Open.** It was found by a model testing [the fix for backups](mend-passes-over-a-deleted-branch.md) from outside.

**How it shows.** A branch's first pack is lost, and the branch is deleted. A mend from a clone that has the lost commit passes, and sends nothing. `ref restore` then fails, and says to mend.

**Cause.** A salvage is a push that gives a ref a new line, so only a live ref can have one.

**What a fix needs.** A swap that replaces one pin with another. No such swap exists, and webhooks, the indexer, backups and reclamation all read pins. It has not been built.

**Meanwhile,** push the clone's commits to any new branch. `ref restore` then takes what was lost from there.

**Test.** `TestAMendFromACloneLetsADeletedBranchBeRestored`, which is expected to fail.
