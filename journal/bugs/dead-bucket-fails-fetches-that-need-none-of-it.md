# A dead bucket failed fetches that needed none of it

**Found by** a model testing from outside.

**How it showed.** With the bucket down, a fetch of new commits failed if it was by id, or if the clone had a commit of its own.

**Cause.** Both look for an id in trunk's old packs on the off chance, and gave up when that failed.

**Fix.** After its first failure, a request passes over the bucket's packs. A have is then merely not found, and a want is still looked up in the cache and the tables.
A want that is found nowhere reports the bucket's failure, and never "not our ref".

**Cost.** A client whose newest common commit is in the bucket may be sent more, if that failure was a passing one.

**Test.** `TestAFetchThatNeedsNoPackOfTheBucketDoesWithoutIt`.
