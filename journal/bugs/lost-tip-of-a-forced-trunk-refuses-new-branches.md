# The lost tip of a forced trunk refuses new branches

**Found by** a model testing from outside.

**How it showed.** Trunk's last pack came by a force-push, and every copy was lost. A rule on content then refused a new branch for what trunk had had before the rule.

**Cause.** [An earlier fix](rule-and-a-lost-tip-of-trunk-refuse-sound-branches.md) goes by the last root of trunk's own line. `lastOfTrunk` excuses nothing if the lost pack is that line's first.

**Fix.** It then goes by the last root that the line covers of each base. What was forced away lies past that, and is not excused.

**Test.** `TestWhatSurvivesOfTrunkIsStillExcusedWhenItsTipIsLost`.
