# Slow readers of their own refs took a node past its memory

**Found by** a model testing from outside.

**How it showed.** About 90 slow clients of a token that owned 45,000 refs took a node past 4 GiB.

**Cause.** A listing of one's own refs was charged to no budget.

**Fix.** It counts against the node's memory as soon as it has been read, and is refused if it does not fit. To wait for room would be to wait with the memory. The same clients now take the node to 2 GiB.

**Cost.** Such a token's further listings get 429, after they have been read.

**Test.** `TestLongListingsThatAreKeptStayWithinTheNodesMemory`. The charge for rows and names has no test of its own.
