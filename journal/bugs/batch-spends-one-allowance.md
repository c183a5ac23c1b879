# A batch of small changes was refused as too costly, so the queue landed one change at a time

**How it showed.** In `five-replicas`, once trunk had some 60 packs, the queue landed under one change a second of the eight that came.

**Cause.** A batch's push might spend the allowance of one change, and 16 times the batch's size. But each object is looked for in every pack of the branch,
however small it is. A batch that spent too much was tried again a change at a time, and by then the next batch was full. With tiny limits even
one change spent too much, and came a third time as a large one. With the usual limits it should take some tens of new objects in each change.

**Fix.** The push may spend 1 MiB more for each change. With the limit lifted, that cluster's batches were of 1 to 12 changes, and kept up.

**Cost.** A full batch with a bomb in it may cost 128 MiB of work, not 64, before it is refused.

**Test.** `TestAFullBatchOfSmallChangesLandsInOneSwapHoweverManyPacksTheBranchHas` in `internal/service/mergequeue`.
