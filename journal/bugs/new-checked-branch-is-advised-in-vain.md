# Fixed: a new branch that requires a check was sent to the merge queue, which refused it too

**Found by** a model testing 48e27d9f from outside.

**Cause.** The advice was the same whether or not the branch existed, and the queue creates no branch but trunk.

**Fix.** Both refusals say to create the branch first, at a commit that has passed. To let the queue create it would turn a typing mistake after `refs/for/` into a branch.

**Test.** `new-checked-branch.txtar`.
