# An import named refs that it had brought

**How it showed.** A model testing the fixes since 065f5527 from outside found it. With `--all-refs`, remote-tracking branches were said to be left behind.

**Cause.** Such a ref was sought among those brought only under the name of its local branch.

**Fix.** It is sought under its own name first.

**Cost.** None.

**Test.** `import-names-what-it-leaves.txtar`.
