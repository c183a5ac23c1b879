# A folder in the old format that had lost its `identity` file was opened, and stamped with the new format

**How it showed.** By reading, and then in a test. Its groups would have been taken for damaged, since
[their rows have no checksums](bug-flipped-ref-name.md).

**Cause.** Only that file said which format a folder is in, and a node may lose it and go on.

**Fix.** The catalog's format is raised too, so the node's cache of the catalog is a second witness. A folder that has
lost both files is still opened.

**Cost.** The catalog is in format 2. So the older release now refuses a newer folder as well.

**Test.** `TestAnOlderFolderIsRefusedThoughItHasLostItsIdentity` in `internal/node/identity_test.go`.
