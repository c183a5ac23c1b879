# An import of a partial clone left its files in Git LFS behind

**How it showed.** A model testing 065f5527 from outside found it. It named none, and succeeded.

**Cause.** It looked for pointers only among the objects on the disk.

**Fix.** A partial clone is refused. To import a whole clone afterwards brings or names the files.

**Cost.** The source must be cloned again.

**Test.** `import-needs-a-whole-clone.txtar`.
