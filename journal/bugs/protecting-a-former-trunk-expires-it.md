# To protect a former trunk has it expire

**Found by** a model testing from outside.

**How it showed.** With a time to live on `*`, `policy set demo main --no-force` had the former trunk deleted at once, with a change that only it had.

**Cause.** `Policy.RuleFor` begins a new rule as a copy of the wider one. [The expiry](old-trunk-expires-once-renamed.md) takes the copied time to live for the branch's own.

**Still open.** No fix has been tried. Begin a former trunk's new rule with no time to live.

**Test.** [The script](../../test/bugs/protecting-a-former-trunk-expires-it.sh).
