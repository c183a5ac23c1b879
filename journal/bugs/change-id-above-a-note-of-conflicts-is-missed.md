# Git's note of conflicts hid a Change-Id

**Found by** a model testing from outside.

**How it showed.** After `git commit --no-edit` in a rebase, a new version replaced nothing. The old one landed.

**Cause.** Only the last paragraph was read, and that was the note.

**Fix.** Comments and that note are left out first, as Git does. Up to four Change-Ids name a commit.

**Test.** `TestEveryChangeIdThatGitShowsIsAName`.
