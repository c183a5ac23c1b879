# `status` advised a move back to the bucket that was left

**Found by.** A model testing 065f5527 from outside.

**How it showed.** The nodes' flags still named the old bucket. The advised command succeeded, and clones then failed.

**Cause.** The advice was the same for every setting. The check of a move asked only whether the address had a marker.

**Fix.** For a bucket, the advice is only to drop the flag. The catalog remembers the address that was left, and refuses it until a later marker is there,
unless the present bucket is gone. Another spelling of that address is not recognised.

**Test.** `TestNoOneIsAdvisedToMoveTheBucketToANodesFlag`, and `aWrongAddressIsNotAnEmptyBucket`.
