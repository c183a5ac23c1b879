# A lost mark stayed on a deleted branch

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A branch that was deleted while its packs counted as lost could not be restored, though every copy came back.
- **Cause.** Scans looked at the marks only of lines that were not about to be reclaimed.
- **Fix.** Marks now come off in every record, and go on in all but the ref log's archives.
- **Test.** `TestALostMarkComesOffADeletedBranch`.
- **Cost.** Scans may read back the packs of deleted branches.
