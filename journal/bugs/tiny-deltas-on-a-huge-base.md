# A tiny file could be as much work to read as one of 120 MiB

**How it showed.** One small push stored 600 files of 100 bytes, each as a delta against a file of 120 MiB. Each read inflated that
file again, which comes to more work than a shallow clone may do.

**Cause.** A push bounded the deltas of a chain, and not the object at its start.

**Fix.** Sizes fall into classes, each four times the last, and a delta whose base is of a higher class is encoded again. A bound on
the ratio of one step would not do, since a chain has fifty. To read the base anew for each such delta refused the honest split of a
large file, so the encoder keeps the last one.

**Cost.** A file or folder is stored whole when it shrinks past 64 KiB, 256 KiB, 1 MiB and so on.

**Test.** `TestASmallObjectIsLittleWorkToReadWhateverItCameAsADeltaOf` and `TestSmallEditsOfALargeFileCanBePushedTogether` in
`internal/service/push`.
