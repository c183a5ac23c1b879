# The download of a pack link could be cut off though its client kept up

**How it showed.** A client that read 1 KiB a second, which is enough for any other answer, lost its download. So did a fast one while storage was slow,
given a response that behaves as in HTTP/2.

**Cause.** Each write of 32 KiB had 30 s. That deadline also ran while the node waited for storage, or for its turn at it, and in HTTP/2 it
ends a response though nothing is being written.

**Fix.** A write has two minutes, as for other answers, and the deadline runs only while the client is waited for.

**Cost.** A client that has stalled keeps its permit for two minutes. Other downloads go on without one.

**Test.** `TestADownloadEndsOnlyIfItsClientFallsBehind` in `internal/service/fetch`.
