# Renamed trunk loses a wider rule

**Found by** a model testing 065f5527 from outside.

**How it showed.** A trunk under `release/*` had no rule after a rename.

**Cause.** A rule was passed on only if it had trunk's very name, or required checks.

**Fix.** Whatever protects trunk is passed on, and a wider pattern stays.

**Test.** `TestARenamedTrunkKeepsTheRuleOfAWiderPattern`.

**Cost.** Nothing.
