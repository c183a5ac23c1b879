# After a recovery, one ref that could not be renamed yet held up all the others

**How it showed.** In a test, a recovery brought back two refs that clashed, and a pack of the first was unavailable. The second was not renamed.
In a cluster, other repositories could not be cloned for as long as that lasted, unless their turn happened to come first. Each try scanned them all again.

**Cause.** The search for clashes stopped at the first failure that was worth another try, and the controller stopped at the first such repository.

**Fix.** Both go on, and report the failure at the end. The controller remembers which repositories are done.

**Cost.** None. Until the last pair has been parted, a creation in any repository still needs every shard, since the catalog has one note for them all.

**Test.** `TestARefThatCannotBeRenamedYetHoldsUpNoOther` in `internal/service/push`, and `TestARepositoryWhoseRefsCannotBePartedYetHoldsUpNoOther` in `internal/cluster/catalog`.
