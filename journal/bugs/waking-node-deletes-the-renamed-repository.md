# A node that was paused during a rename acted on the renamed repository

**Found by.** A model testing 065f5527 from outside.

**How it showed.** `demo` became `kept`, and another repository became `demo`. Through the waking node, `repo delete demo` deleted `kept`, and `ref list demo`
listed its refs.

**Cause.** The name was bound to an id by the old catalog. The node then caught up, but confirmed only the credential, unless the handler thought of calling
`Renew`.

**Fix.** The name is confirmed wherever the credential is: before the first byte of any answer, inside each edit of the catalog, and in the permit of each
write.

**Test.** `TestACallDoesNothingWithARepositoryThatHasLostItsName`.
