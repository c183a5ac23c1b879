# A merge of a moved file was refused as new

- **Found by** a model testing c794797d from outside.
- **How it showed.** A branch that had renamed a large file could not merge trunk, once trunk had edited it.
- **Cause.** A combined diff lacks a path that one parent has already removed.
- **Fix.** Before a refusal, the blob is sought in what the merge changes against each parent.
- **Test.** `TestAMergeThatOnlyMovesAFileBringsNothingNew`.
- **Cost.** A diff for each parent, only then.
