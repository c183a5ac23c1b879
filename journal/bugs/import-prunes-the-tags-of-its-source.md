# An import prunes the tags of its source

**Found by** a model testing from outside. 0.5 does not have it.

**How it showed.** Git had `fetch.prune` and `fetch.pruneTags`, and a branch had been forced here since the first import. A second import deleted the source's new tags.
Coppice had refused one of them, so it was then on neither side. The source also gained Coppice's tags without their objects, and failed `git fsck`.

**Cause.** `Revival` runs `git fetch` in the source to read the dropped tips. It diverts the objects, but not the refs, and `--no-tags` does not turn `fetch.pruneTags` off.

**Fix.** It fetches in a scratch repository that borrows the source's objects. `--no-prune` alone would leave other settings that write refs, such as `fetch.bundleURI`.

**Cost.** One `git init` for each such branch. The fetch lacks the source's own settings, such as a proxy. If it fails, the branch is held.

**Test.** `import-only-reads-its-source.txtar`.
