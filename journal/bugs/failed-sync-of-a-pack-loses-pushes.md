# A failed sync of a pack lost the pushes that followed

**Found by** a model testing from outside. It is a loss, and 0.5 has it too.

**How it showed.** A lone node's disk failed writes for a moment, and the process restarted. The push that had failed was repeated, and three more were acknowledged.
Once the disk had been mounted afresh, trunk could not be cloned. Three nodes lose the same if all their disks fail at once.

**Cause.** It is [the hole in the log](failed-sync-leaves-a-hole-in-the-log.md) again. The replay of the segments synced each file, which writes nothing after a failed sync.
It then read the pack from the page cache and indexed it, so the shard kept the entry that named it.

**Fix.** A replay first writes again whatever the disk lacks of the segment. If some other part of that file cannot be read at all, it only syncs, so a second fault there can still hide the first.

**Cost.** A start reads its last segment or two twice more, at up to 64 MiB each. A salvage of a lost index reads the disk twice.

**Test.** `TestAReplayMakesDurableWhatOnlyThePageCacheHas`, which needs to mount a disk.
