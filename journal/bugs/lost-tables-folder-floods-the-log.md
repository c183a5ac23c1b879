# A node that lost its tables' folder spun, and flooded its log

- **Found by** a model testing from outside.
- **How it showed.** From the next save the node took a core, and logged 4 MB a second. The tables were not built again, and `status` said healthy.
- **Cause.** Pebble repeats a failed flush at once. We paused only for a full disk, and took no failed write for damage.
- **Fix.** Every failed write of a table pauses, and each database logs one error a second at most. A flush or compaction that finds a bad file or no folder has the tables built again.
  No save begins until the last has ended.
- **Cost.** After five rebuilds in a row, they are a minute apart, since each scans the shard.
- **Tests.** `TestTablesWhoseFolderIsLostAreDamaged` and `TestEveryFailureToWriteATableIsHeldUp`.
