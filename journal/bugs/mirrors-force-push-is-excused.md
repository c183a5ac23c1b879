# What a mirror forced off a protected trunk passed the rules

**Found by** reading `readTrunk`, and then shown on six nodes.

**How it showed.** A person had pushed trunk's tip, which a later rule forbade. During a partition a mirror moved trunk on, and then forced it back past that commit. The far side took new branches that had it.

**Cause.** An old record of a protected trunk excuses its commits, unless a mirror wrote it. This one was from before the mirror's first push.

**Fix.** In a repository with a rule on content that can refuse, a mirror may not force a protected trunk. The refusal names `--allow-force`, under which trunk is always read.
To mark the repository in the catalog would spare that step, but a node of 0.5 would drop the mark.

**Cost.** Such a mirror holds trunk after a force-push on the old server, until an administrator acts.

**Test.** `TestAMirrorForcesNoProtectedTrunkThatExcusesCommitsFromARule`.
