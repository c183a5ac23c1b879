# Long file called a conflict

**Found by** a model testing 065f5527 from outside.

**How it showed.** Any two edits of a file of over 262,144 lines were called a conflict.

**Cause.** A bound on lines stood in for one on memory, and a merge that passed it looked like a conflict.

**Fix.** A merge is charged for the memory of all its lines instead. One that runs out of steps says that it is too large.

**Test.** `TestEditsOfAFileOfManyShortLinesAreMerged`.

**Cost.** A file of over about 1.3 million lines does not fit a request's memory, and is refused as too costly.
