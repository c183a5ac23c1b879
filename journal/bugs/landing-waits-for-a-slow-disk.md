# A landing waits for a slow disk

**This is open.**

- **Found by** `TestMatrixOfSlowLeaders`, in the second of two runs. `make simulate` runs that test, which is marked.
- **How it showed.** Each sync of the shard's leader took 3 s. Two landings through the other nodes took 3.0 and 2.6 s, and succeeded. No push took over 1 s.
- **Cause.** It was not traced. We suspect that the slow node also ran the merge queue, and that the batch under way waited for its own disk. Gateways leave a queue only if it is silent or has stalled.
