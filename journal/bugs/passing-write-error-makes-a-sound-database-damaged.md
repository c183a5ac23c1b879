# A passing write error makes a sound database damaged

**Found by** a model testing from outside.

**How it showed.** Writes of the database failed with EIO for 8 s, and the node was restarted when it exited. No push was taken for 40 s after the disk was well. One more restart cured it, which nothing advises.

**Cause.** In `abandonStart`, a start whose commit fails was no hindrance, so the member was distrusted, and its database stayed locked.

**Fix.** A failure to write says nothing of what a file holds. The member [writes its database's first pages](failed-sync-spoils-the-database.md) before it starts, and waits until that works.
If a commit then fails, the process ends, as it does at any other time.

**Cost.** None.

**Test.** `TestAStartThatCannotCommitSaysNothingOfTheDatabase`.
