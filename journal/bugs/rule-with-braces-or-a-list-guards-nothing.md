# A rule with braces or a list guards nothing

**Found by** a model testing from outside.

**How it showed.** `--refs '{main,next}'` and `--deny-path 'ci,deploy'` were taken, and stopped no push. A link named `.github` got past `{.github/workflows,ci}`. 0.5 does the same.

**Cause.** `--refs` is split before its comma is checked. `CheckTyping` allows a bare comma. `parseGlob` cuts the folders above a glob inside its braces.

**Fix.** A lone brace in a pattern of refs, and a comma outside braces in a path, are refused. The folders above a glob are found within its braces too. The test is `TestBracesNeitherHideAListNorLetALinkBy`.
