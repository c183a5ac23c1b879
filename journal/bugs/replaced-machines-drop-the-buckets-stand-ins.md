# Replaced machines dropped the bucket's stand-ins

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** Each machine was replaced in turn, the bucket then lost a new upload, and the branch was gone.
- **Cause.** The census left out all replaced packs, even those from which an upload would be made again.
- **Fix.** Those now count for rebuilds, repair, drains and the redundancy check, and repair can give them other nodes.
- **Test.** `TestStandInsAreInTheCensusAndCanBeGivenOtherNodes`.
- **Cost.** Rebuilds copy more. A stand-in with no copy left holds up the redundancy check until its pin expires.
