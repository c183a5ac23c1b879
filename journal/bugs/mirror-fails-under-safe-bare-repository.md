# Mirror and import failed under safe.bareRepository

**How it showed.** A model testing 065f5527 from outside found it. Git would not open the cache, or a bare source.

**Cause.** Git had to discover the repository.

**Fix.** The setting is overridden for these commands. `--git-dir` would skip Git's check of the owner.

**Cost.** None.

**Test.** `import-names-what-it-leaves.txtar`.
