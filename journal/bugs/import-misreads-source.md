# `coppice import` succeeded with another repository, or without a damaged branch

**How it showed.** With `GIT_DIR` set, as it is in a hook, it imported that repository and not the one named. It reported success
though a ref of the source was unreadable and left out. A graft made it fail for good.

**Cause.** The local Git was run in the caller's environment, and its warnings were dropped.

**Fix.** Git is run without the variables that name a repository, and without grafts. Once the rest is in, the import fails if a
branch or a tag of the source is damaged.

**Cost.** None.

**Test.** `import-is-exact.txtar` in `test/scenarios/testdata`.
