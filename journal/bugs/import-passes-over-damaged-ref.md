# An import passed over a damaged ref

**How it showed.** A model testing 065f5527 from outside found it. `refs/meta/config` was empty, and `--all-refs` succeeded.

**Cause.** Only shared kinds of ref were checked.

**Fix.** All are.

**Cost.** A damaged private ref fails the import too, once the rest has come.

**Test.** `import-refuses-damaged-refs.txtar`.
