# Tiny pushes stored 300 MB under a quota of 12 MB a day

**How it showed.** A token pushed one file of 10 MB, and then forced its branch 30 times to a parentless commit that
named the same file. Likewise 20 pushes made 20,000 updates of refs in 14 s, under a quota of two pushes a second.

**Cause.** A quota counted only the bytes that arrived, and a push once however many refs it had.

**Fix.** A push is charged the larger of what it sent and what it stored, and 1 KiB for each ref that it moved. Each ref
counts as a push. These may overdraw the bucket, so that no push is refused for good, and the next one waits. The check
comes just before a pack is committed, so pushes that were admitted together cannot all overdraw it.

**Cost.** A credential with a quota waits after a push of many refs, or a merge that copies a large branch.

**Test.** `TestAQuotaBoundsWhatTinyPushesStore` and the others in `internal/server/gateway/quota_test.go`.

**Found by** the review of bd82da2.
