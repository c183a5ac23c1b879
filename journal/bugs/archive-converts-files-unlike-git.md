# An archive converted files unlike Git

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A binary file with no NUL got CRs under `text=auto eol=crlf`, and a UTF-16 file came as UTF-8.
- **Cause.** The guess at text lacked Git's count of unprintable bytes, and nothing asked for `working-tree-encoding`.
- **Fix.** The guess is Git's, and package `charset` encodes by iconv's names.
- **Test.** `TestRemoteArchivesAreThoseOfStockGit`, with 400 seeded files and attributes.
- **Cost.** An encoding that is not known fails the archive. A file that is converted is held in memory.
