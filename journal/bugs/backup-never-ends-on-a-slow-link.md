# A backup to a bucket never ended on a slow link

**Found by** a model testing 065f5527 from outside.

**How it showed.** At 6 Mbit/s, each run failed after a minute with little kept.

**Cause.** Every request had a minute whatever its progress, and 16 uploads shared the link.

**Fix.** A request ends once it has gone a minute without moving 32 KiB. That alone was not enough: a first run still failed after 471 s, while it awaited an answer. So a backup also lets Linux hold only 128 KiB unsent, and waits 30 s for an answer.

**Test.** `TestAnUploadGoesOnForAsLongAsItMakesProgress`.

**Cost.** A node's own requests to a slow bucket may also last longer.
