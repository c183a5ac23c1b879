# A mirror moved trunk without its files in Git LFS

**How it showed.** A model testing 065f5527 from outside found it. A trial branch had brought the commits first.

**Cause.** A commit's presence was taken for that of its files.

**Fix.** Walks stop only at [agreed tips](../mirror-agreements.md), and at trunk's tip if that has none. A ref that is found equal gets its files before it is agreed on. The guide's last import brings or names files that were skipped earlier.

**Cost.** A ref that someone pushed to both sides is fetched once.

**Test.** `mirror-brings-every-file.txtar`.
