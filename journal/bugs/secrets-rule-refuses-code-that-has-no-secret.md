# The rule on secrets refuses code that has no secret

**Found by** a model testing from outside.

**How it showed.** Code that named a PEM header above a link was refused for a private key, and the names `task_live_ID`, `highs_HASH` and `pnpm_ID` for tokens. 0.5 takes them.

**Cause.** `keyBegins` allows any 200 characters before any 40 of base64's. `isChance` asks for the start of a word only before short prefixes with no underscore.

**Fix.** A key's line must follow its header at once, or be long and have base64's share of capitals. Every token must again begin a word, or follow an escape. The test is `TestALinkOrANameThatResemblesASecretIsNone`.
