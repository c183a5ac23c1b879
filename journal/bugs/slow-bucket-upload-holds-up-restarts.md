# A slow upload to the bucket held up restarts

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** While a worker sent a large file to a slow bucket, a restarted node stayed "rebuilding", and no other might stop.
- **Cause.** The upload had a `WriteLease`, which rebuilds, drains and the redundancy check wait for.
- **Fix.** It takes a `SpoolLease`, which keeps it from the scan for orphans, and which nothing waits for.
- **Test.** `TestNoCensusWaitsForAnUploadToTheBucket`.
- **Cost.** None.
