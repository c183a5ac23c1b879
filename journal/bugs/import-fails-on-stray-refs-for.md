# An import failed on a ref under refs/for/

**How it showed.** A model testing 065f5527 from outside found it. `--all-refs` pushed it to the merge queue.

**Cause.** Only the queue's own refs were left out.

**Fix.** These are left behind too, and named.

**Cost.** None.

**Test.** `import-names-what-it-leaves.txtar`.
