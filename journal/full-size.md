# Does it hold 600 GB?

## The question

[Extents](extents.md), [the snapshot](snapshot.md) and [making room](making-room.md) were built for a repository of 600 GB, and have run on 2 GB. Three
copies need 1.8 TB, which one machine does not have. So the question needs separate machines, and disks of 30 GB need about 120 of them.

With half of 600 GB on trunk, 3 million branches that have commits of their own, and default settings:

- Does the whole target run for ten minutes with no miss, and a push p99 within 1.25 times that of an empty history?
- Does each node stay under 4 GiB, and are the disks within 20% of each other?
- How long do the repair of a lost machine, a blobless clone and a depth-1 clone take?
