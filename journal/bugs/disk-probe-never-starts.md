# A node whose probe could not be opened never noticed that its disk had failed

**How it showed.** By reading. If `disk-probe` could not be opened at the start, the node logged that once, and was ready whatever its disk did later.

**Cause.** The file was opened once, outside the loop that times the disk.

**Fix.** Opening it is part of each probe until it succeeds. Whatever is in its place is removed first.

**Cost.** A node that can make no file in its folder is not ready, unless that is for want of space.

**Test.** `TestADiskOnWhichTheProbeCannotBeMadeHasFailedUntilItCan` in `internal/node`.
