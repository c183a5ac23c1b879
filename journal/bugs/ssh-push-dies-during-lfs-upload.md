# A push over SSH died during a long upload to Git LFS

**How it showed.** A model testing 065f5527 from outside found it. The node hung up after ten minutes.

**Cause.** Git is silent while its pre-push hook uploads, and the node took that for a stall.

**Fix.** In that one wait the node sends SSH's keep-alives, and goes on while they are answered, for up to six hours.
The first try still counted that wait against the push, and so hung up at the next read. Only the real case showed that.

**Cost.** A key that may write can keep an idle session for that long.

**Test.** `TestAPushOverSSHIsAwaitedWhileItsClientAnswers`.
