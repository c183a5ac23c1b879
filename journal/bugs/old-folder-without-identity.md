# A folder in the old format that had lost its `identity` file was opened, and stamped with the new format

**How it showed.** By reading, and then in a test. Its groups would have been taken for damaged, since
[their rows have no checksums](flipped-ref-name.md).

**Cause.** Only that file said which format a folder is in, and a node may lose it and go on.

**Fix.** A folder gets an empty file that is named for its format, before any data. One that has data, but neither that mark nor
an identity, is refused. At first the cache of the catalog was the second witness, but a folder could lack that too.

**Cost.** The catalog is in format 2, so the older release refuses a newer folder as well. A folder that has lost both its identity
and its mark is refused, and must be emptied.

**Test.** `TestAnOlderFolderIsRefusedThoughItHasLostItsIdentity` in `internal/node/identity_test.go`.
