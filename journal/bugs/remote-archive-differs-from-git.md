# A remote archive left keywords unfilled

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** `git archive --remote` succeeded with `$Format:%H$` and `$Id$` as they were stored.
- **Cause.** The exporter asked only for `export-ignore` and `eol`.
- **Fix.** `merge.Conversion` has every attribute that changes a file, and each is applied or fails the archive. The API's archives still ignore these two, as documented.
- **Test.** `TestRemoteArchivesAreThoseOfStockGit`, with 400 seeded files and attributes.
- **Cost.** A placeholder such as `%w` now fails the archive. So at first did `%D` and `%(describe)`, which version files use. They now scan the listed refs or the tags
  (`TestARemoteArchiveNamesItsCommitAsStockGitDoes`). `%h` needs every shard, and may be shorter than Git's, which grows with the count of objects.
  Text is always filled in as UTF-8. For a commit in another encoding, Git converts the whole file so far to that, where it can.
- **Still open.** Placeholders for layout, colour, signatures, the mailmap and relative dates, and the options of `%(trailers)`. Private characters in GB18030, two in ISO-2022-JP, and those that Big5, CP1255 and CP1258 lack.
  The marked tests are `TestARemoteArchiveLaysOutItsPlaceholders` and `TestPrivateCharactersAndTheYenAreWritten`. The rest were added later (`TestARemoteArchiveFillsInTheRarerPlaceholders`, `TestRareCharactersAreWritten`).
