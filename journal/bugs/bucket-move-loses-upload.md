# Moving the bucket lost a pack that a worker was uploading to the old one

**How it showed.** The guide's four steps were followed during a long upload, and `fsck` passed. Then the upload ended,
the record said that the pack was in the bucket, and the nodes' copies went. The only copy was in the old bucket.

**Cause.** A location does not say which bucket it means, and a worker published it whatever the setting had become.

**Fix.** A pending pack notes the address with which it was begun, and is not published in the bucket if that has
changed. Its swap also relies on the catalog's revision, and `settings set bucket` raises the policy watermark before it
succeeds. That stops a worker which is paused or cut off.

**Cost.** The move needs every shard. An upload is made again if a change of policy overtakes its swap.

**Test.** `TestAnUploadThatOutlastsAMoveOfTheBucketIsMadeAgain` in `test/operations`, and
`TestAPackThatWentToTheOldBucketIsNotPublishedAfterAMove` in `internal/maintain`.

**Found by** the review of bd82da2.
