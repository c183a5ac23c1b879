# A rule with braces or a list guards nothing

**Found by** a model testing from outside.

**How it showed.** `--refs '{main,next}'` and `--deny-path 'ci,deploy'` were taken, and stopped no push. A link named `.github` got past `{.github/workflows,ci}`. 0.5 does the same.

**Cause.** `--refs` is split before its comma is checked. `CheckTyping` allows a bare comma. `parseGlob` cuts the folders above a glob inside its braces.

**Still open.** No fix has been tried. Refuse the first two, and expand braces before the cut.

**Test.** [The script](../../test/bugs/rule-with-braces-or-a-list-guards-nothing.sh).
