# A passing write error makes a sound database damaged

**Found by** a model testing from outside.

**How it showed.** Writes of the database failed with EIO for 8 s, and the node was restarted when it exited. No push was taken for 40 s after the disk was well. One more restart cured it, which nothing advises.

**Cause.** In `abandonStart`, a start whose commit fails is no hindrance, so the member is distrusted, and its database stays locked.

**Open.** No fix was tried. A failure to write says nothing of what a file holds, and the log's is already treated so.

**Test.** [A script](../../test/bugs/passing-write-error-makes-a-sound-database-damaged.sh), which is expected to fail.
