# A mirror takes a refused upload for sent

**Found by** a model testing from outside.

**How it showed.** The old server answered an upload to Git LFS with 422. `mirror --push` sent the branch without its file, said that it was in step, and did not try again.

**Cause.** git-lfs takes 422 for advice about content types, and exits 0.

**Still open.** No fix has been tried. After a push, ask whether the server still wants any file.

**Test.** [The script](../../test/bugs/mirror-takes-a-refused-upload-for-sent.sh).
