# Two small edits of a file of 120 MiB could not be pushed together

**How it showed.** Stock Git's thin pack of two commits, each of which changed 100 KB of the file, was refused: "it
needs over 448 MiB of memory at once".

**Cause.** Git sends the older version as a delta against the newer, so the push must store it whole. The encoder held
memory for the object before it read it, and the reading held three times as much again. With a few more edits, the
whole versions would also have passed the limit on bytes written.

**Fix.** The encoder holds memory for the new entry only once the object has been read. Up to 512 MiB of objects that
came as deltas, which is what any pack may expand to, can be stored whole without counting against that limit.

**Cost.** The most that a tiny push can store has risen from 160 MiB to 672 MiB.

**Test.** `TestSmallEditsOfALargeFileCanBePushedTogether` in `internal/service/push`.

**Found by** the review of bd82da2.
