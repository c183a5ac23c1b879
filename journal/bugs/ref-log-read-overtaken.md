# The ref log was given out of order, with false times, if its ref came and went during the read

**How it showed.** A ref was deleted, created and deleted again between the two steps of a read. The answer put its
second life before its first.

**Cause.** A read put first the incarnation that the ref's record had, even if the pins, which are read later, showed
that it had ended.

**Fix.** That incarnation goes first only if its latest entry is no deletion.

**Cost.** None.

**Test.** `TestALogIsInOrderThoughItsRefComesAndGoesWhileItIsRead` in `internal/repo/reflog/reflog_test.go`.

**Found by** the review of bd82da2.
