# Orphans counted as room, and nothing hurried to free them

- **Found by** a trace of the fault checker's `cramped`, which broke `recovery`.
- **How it showed.** Disks refused large pushes while they kept 21 MiB of ripe garbage. From 15 to 30 MiB was orphans, nearly all left by pushes, or their dead bytes.
- **Cause.** Orphans count as room, so that [a failed upload costs no one their undo](failed-upload-costs-others-their-undo.md). But they stayed for the watermark's lag of a minute,
  and then until a shard scan. Meanwhile new ones came. In a large cluster that scan may take hours.
- **Fix.** When garbage might have to go, and unnamed packs take a quarter as much as the room that is left, the watermark follows after 5 s, and those nodes are scanned at once.
- **Cost.** On such a disk, one more scan of every shard. A writer that stalls for 5 s with no lease must write again.
- **Test.** `TestAFullDiskIsSoonRidOfOrphansAndKeepsTheUndoAndASlowWrite`.
