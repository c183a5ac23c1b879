# A mirror at a new address forgets the files that it skipped

**Found by** a model testing from outside.

**How it showed.** After a copy with `--skip-lfs`, a full round with a new URL and `--as` said that it was in step, and neither brought nor named any file in Git LFS.

**Cause.** The notes of skipped files go by the URL, and the mirror's own pushes by its user name. With their notes out of sight, those pass for settled.

**Fix.** A mirror's own push no longer shows that its files came. Agreements do, and they go by the URL, as the notes do. A chosen ref with no agreement has its files checked on both sides.

To key the notes by name would have lost those of 0.5, and carried agreements to what may be another server.

**Cost.** After a change of address or a restore, one round walks all history.

**Test.** `mirror-brings-late-files.txtar`.
