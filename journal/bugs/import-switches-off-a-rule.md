# An import that named another trunk switched off that branch's rule

**How it showed.** An operator made a repository, limited `master` with `--pushers`, and imported a history whose HEAD was `master`.
Any writer could then push to it. A model testing the operator's tools and a model testing clients each found it.

**Cause.** The former trunk's rule was renamed where it stood, ahead of the rule that had governed the new trunk. The first match wins.
The former trunk also lost whatever had been set for it by name.

**Fix.** The new trunk keeps the rule that governed it, and gains the former trunk's restrictions. If both name pushers, it takes those
that both allow, and if there are none the change is refused.
The former trunk keeps a rule that has `--pushers` or `--queue-only`.

**A failed attempt.** At first the new trunk's own pushers stood. A model testing the fix found that those of a wider rule then replaced trunk's.

**Cost.** None.

**Test.** `TestNamingATrunkSwitchesOffNoRule` and `TestANewTrunkTakesOnlyThePushersThatBothRulesAllow` in `internal/server/api`.
