# A held branch never got the files that a mirror had skipped

**Found by** a model testing [the fix for seeded repositories](mirror-assumes-the-files-of-a-seeded-repository.md) from outside.

**How it showed.** A branch was held in the first round after `--skip-lfs`. Once it was free, the mirror said "in step", and clones failed for lack of its files.
The same followed if a full round ended while one with `--skip-lfs` was under way. And no later round sent the old server what had been skipped on the way out.

**Cause.** One note stood for all that had been skipped. Any full round removed it, whatever that round had gone through.

**Fix.** Each ref has its own note, with the tip that was skipped. A round removes it by compare-and-swap, once it has gone through that tip or a later one,
and has sent out the files of a chosen ref.

To keep the one note while any ref is held would have left the race, and had each run walk all history. A flag in the agreement would come too late, since a mirror's push is evidence too.

**Cost.** Under `--skip-lfs`, one more write for each ref that moves, and one more note to list for each ref. Before format 4 there are no notes.

**Test.** `mirror-brings-skipped-files.txtar`, `mirror-beside-one-that-skips-files.txtar`.
