# A remote archive left keywords unfilled

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** `git archive --remote` succeeded with `$Format:%H$` and `$Id$` as they were stored.
- **Cause.** The exporter asked only for `export-ignore` and `eol`.
- **Fix.** `merge.Conversion` has every attribute that changes a file, and each is applied or fails the archive. The API's archives still ignore these two, as documented.
- **Test.** `TestRemoteArchivesAreThoseOfStockGit`, with 400 seeded files and attributes.
- **Cost.** A placeholder such as `%N` now fails the archive. So at first did `%D` and `%(describe)`, which version files use. They now scan the listed refs or the tags
  (`TestARemoteArchiveNamesItsCommitAsStockGitDoes`). `%h` needs every shard, and may be shorter than Git's, which grows with the count of objects.
  Text is always filled in as UTF-8. For a commit in another encoding, Git converts the whole file so far to that, where it can.
- **Still open.** Those placeholders, and the rare characters for which Go's tables differ from glibc's. The marked tests are `TestARemoteArchiveFillsInTheRarerPlaceholders` and `TestRareCharactersAreWritten`.
