# A mirror takes a refused upload for sent

**Found by** a model testing from outside.

**How it showed.** The old server answered an upload to Git LFS with 422. `mirror --push` sent the branch without its file, said that it was in step, and did not try again.

**Cause.** git-lfs takes 422 for advice about content types, and exits 0.

**Fix.** After an upload, the mirror asks whether the server still wants any of the files. If so, it downloads them, since a folder and some servers want whatever they are offered. A file that does not come back holds its refs.

**Cost.** One more request for each 500 files, and from such a server a download of each.

**Test.** `TestAnUploadCountsOnlyIfTheOtherServerThenHasTheFile`.
