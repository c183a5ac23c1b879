# A mirror never followed a trunk that was renamed from x to x/y

**How it showed.** A model testing 065f5527 from outside found it. It held both names.

**Cause.** Trunk cannot be deleted, and its successor cannot be made beside it.

**Fix.** A third branch, at the successor's tip, is trunk meanwhile. The first try changed trunk directly, which fails since that creates the branch.

**Cost.** Clones and webhooks may see that branch for a moment.

**Test.** `mirror-renames-trunk-below-itself.txtar`.
