# The deletion of a `--queue-only` branch could not be undone

**Found by** a model reading 065f5527.

**How it showed.** A writer deleted such a branch, which lacked `--no-delete`. `ref restore` was told to use the queue, and the queue that there was no branch.

**Cause.** The rule took a restore for a direct push.

**Fix.** A restore may put back the very tip that was deleted. To refuse the deletion would not have covered expiry, and `policy show` says that it is allowed.

**Cost.** None.

**Test.** `restore-queue-only.txtar`.
