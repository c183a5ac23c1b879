# An import failed on the stash

**How it showed.** A model testing 065f5527 from outside found it. `--all-refs` promised it.

**Cause.** No ref here can have a name of two parts.

**Fix.** Such refs are left behind and named, and the help says so.

**Cost.** None.

**Test.** `import-names-what-it-leaves.txtar`.
