# Trunk's tip is read from a stored snapshot

## Problem

Deltas point backward, so the newest files end the longest chains, and a chain is followed one block at a time. With 125 MB of history
in a bucket 25 ms away, a cold push of ten files took 22 s and a cold depth-1 clone 76 s, which read 97% of all blocks. At
600 GB no cache holds the indexes, so cold is usual. Each gateway also built [its own cache of checkouts](shallow-checkouts.md), at
four to six times stock Git's CPU.
