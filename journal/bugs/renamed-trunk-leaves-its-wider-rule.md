# A trunk that was renamed within its rule got a private copy of it

**Found by.** A model testing the fixes to credentials from outside.

**How it showed.** Trunk went from `release/1` to `release/2`. A pusher who was later taken out of the rule for `release/*` could still push to it.

**Cause.** The fix of `renamed-trunk-loses-a-wider-rule` passed the rule on even to a branch that had it.

**Fix.** A rule that governs both names is left alone.

**Test.** `TestATrunkThatIsRenamedWithinItsRuleGetsNoRuleOfItsOwn`.
