# A cut-off node advised `bucket adopt`

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A node that could not reach the catalog said that the bucket was newer than the nodes' folders.
- **Cause.** The marker's check ignored a failure to bring the catalog up to date.
- **Fix.** It reports that failure. The bucket stays read-only for that node, as before.
- **Test.** `ACutOffNodeDoesNotSuspectARestore`, in package `s3`.
- **Cost.** None.
