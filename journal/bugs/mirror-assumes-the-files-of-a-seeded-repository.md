# A mirror assumed the files of a seeded repository

**How it showed.** A model testing the fixes since 065f5527 from outside found it. After `git push --mirror`, or a round with `--skip-lfs`, the mirror said "in step", and clones failed for lack of files in Git LFS.

**Cause.** With no agreement yet, equal refs were taken to have their files, and so was trunk always. An agreement made under `--skip-lfs` looked like any other.

**Fix.** A walk stops only where there is evidence that a mirror has been: an agreement, or a mirror's push. A round with `--skip-lfs` first leaves a note, which has the next full round walk all history. The note is an agreement with a made-up server, so it needs no new kind of record. Before format 4 there is no note.

Three settings of the user's Git did harm too. A global `lfs.storage` hid the files of a server that is a folder, so both places are now used. `lfs.pushurl` sent files elsewhere, and is refused unless `lfs.url` is set too. `push.pushOption` is no longer sent.

**Cost.** One more listing in each round. History that came by a plain push is fetched and walked once, which brings back any file that `lfs delete` had removed before then.

**Test.** `mirror-assumes-no-files.txtar` and `mirror-under-global-settings.txtar`.
