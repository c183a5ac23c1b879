# To create a branch that needs an approval panicked

**Found by** a model testing from outside.

**How it showed.** A push, `ref set`, `ref restore` or `rename-trunk` of an approved commit was told that the server had met a bug.

**Cause.** An approval was weighed against a change, and those have none.

**Fix.** A question carries each commit's pushers, and a creation gives its own. If none is known, no approval that excludes a pusher counts.

**Test.** `TestABranchIsCreatedByAnyApprovalButItsPushers`.
