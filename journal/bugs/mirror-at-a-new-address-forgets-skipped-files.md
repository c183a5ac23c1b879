# A mirror at a new address forgets the files that it skipped

**Found by** a model testing from outside.

**How it showed.** After a copy with `--skip-lfs`, a full round with a new URL and `--as` said that it was in step, and neither brought nor named any file in Git LFS.

**Cause.** The notes of skipped files go by the URL, and the mirror's own pushes by its user name. With their notes out of sight, those pass for settled.

**Still open.** No fix has been tried. Key the notes and the agreements by the user name.

**Test.** [The script](../../test/bugs/mirror-at-a-new-address-forgets-skipped-files.sh).
