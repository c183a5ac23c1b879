# A branch became trunk unjudged

- **Found by** a model testing c794797d from outside.
- **How it showed.** In a new repository, a push to another branch first got past every rule for main. So did `rename-trunk`.
- **Cause.** Whatever trunk has is excused, and its choice knew nothing of rules on content.
- **Fix.** A first push makes no branch trunk that such a rule leaves out. A stand-in excuses nothing on its successor. A rename refuses a branch that the rules left out, if it has commits that trunk lacks.
- **Test.** `rules-for-trunk.txtar`, `TestNoBranchBecomesTrunkAroundARule`.
- **Cost.** Such a branch must be merged into trunk first.
