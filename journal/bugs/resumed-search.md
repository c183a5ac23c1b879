# A search that took several requests could make no headway, or deny an object that existed

**How it showed.** Among over 32,768 refs, a request for 600 blobs of two unlisted branches was told to try again, for ever. And
a blob that was pushed between two tries, to a ref that the first had passed, got "not our ref".

**Cause.** The cursor was kept under the ids that were still missing. The next try relied on the index to find the others again, but
stops asking it after 256 misses, and so began at the top. A try that reached the end spoke for the parts that earlier ones had read.

**Fix.** The cursor is kept under the request's wants, with the lines on which any were found. A search that was resumed says that
it did not find the object, and that it may have been pushed since.

**Cost.** A repository of over 32,768 refs never says "not our ref".

**Test.** `TestAnExhaustiveSearchForHundredsOfBlobsGoesOnFromWhereItStopped` and
`TestNotOurRefIsNeverSaidOfWhatWasPushedBehindASearch` in `internal/service/fetch`.
