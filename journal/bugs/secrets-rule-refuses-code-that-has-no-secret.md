# The rule on secrets refuses code that has no secret

**Found by** a model testing from outside.

**How it showed.** Code that named a PEM header above a link was refused for a private key, and the names `task_live_ID`, `highs_HASH` and `pnpm_ID` for tokens. 0.5 takes them.

**Cause.** `keyBegins` allows any 200 characters before any 40 of base64's. `isChance` asks for the start of a word only before short prefixes with no underscore.

**Still open.** No fix has been tried. Check a key's first bytes, and ask for the start of a word before a prefix in lower case.

**Test.** [The script](../../test/bugs/secrets-rule-refuses-code-that-has-no-secret.sh).
