# A remote archive refused usual forms

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** `HEAD:docs`, `HEAD -- docs`, `--format tar`, `-9` and patterns were refused.
- **Cause.** The arguments were read by a few cases of a switch.
- **Fix.** They are parsed as a command line, and paths are pathspecs. Abbreviated options and `:(attr)` are still refused.
- **Test.** `TestRemoteArchivesAreThoseOfStockGit`, with 400 seeded files and attributes.
- **Cost.** None.
