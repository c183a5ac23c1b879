# A clone waited over a minute for an LFS file that was lost

**Cause.** The stock client repeats a failed transfer eight times, and gives up at once only on an error in the batch's answer. The batch offered every file that had a record.
A download that found no copy also left no mark, so a push of that file was told that the server had it.

**Fix.** Such a download marks the pack as lost. The batch then refuses to give the file, and asks for it. The clone fails in under a second.

**Test.** `TestOnceADownloadFindsAFileLostABatchRefusesItAndAsksForIt`.
