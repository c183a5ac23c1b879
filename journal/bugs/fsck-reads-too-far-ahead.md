# `fsck` read packs so far ahead that it had to read them again, a block at a time

**How it showed.** At the last fault of `bucket`, the check of the repository whose trunk is forced did not end in 90 s. It used under a third of a core, and most of its 28 verifications were waiting for a block.

**Cause.** Dozens of lines were read back at once, and then waited their turn to be verified. By then their packs had left the 64 MiB that a check kept.

**Fix.** A line is read back only when it fits a window, which is well within what is kept. A check keeps 256 MiB, and may have 96 verifications waiting.

**Cost.** Up to 192 MiB more for a check, and an object or two for each further verification.

**Test.** `TestACheckReadsNoFurtherAheadThanItCanKeep` in `internal/maintain/fsck`.
