# A crowd of slow pushes was all refused

**Found by.** A model testing the fixes to memory from outside.

**How it showed.** On a node of 4 GiB, 250 pushes of 2 MB over slow links stood still for 20 s, and were refused.

**Cause.** The allowance came to count the 5 MiB that an upload takes bit by bit, but 256 were still admitted. That is more than a credential's share, so each
waited for the others.

**Fix.** The number of uploads follows from the allowance. The rest queue before they take anything.

**Cost.** A node of 4 GiB takes about 180 uploads at once.

**Test.** `TestNoMoreUploadsBeginThanHaveMemoryToFinish`.
