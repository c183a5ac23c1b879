# can-stop overlooked a disk that refused large packs

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** With one node refusing packs of over 1 MiB, `status` said healthy and `can-stop` let another go. Large pushes then failed.
- **Cause.** Both went by the flag `Full`, which is set 32 MiB after large writes stop.
- **Fix.** Health, `can-stop` and the gauge count on a node only while it has 8 MiB of room for large writes.
- **Test.** `TestANodeThatRefusesLargePacksIsNotCountedOn`.
- **Cost.** A cluster is degraded 40 MiB sooner. A push that is larger than the room on a node can still need the other two.
