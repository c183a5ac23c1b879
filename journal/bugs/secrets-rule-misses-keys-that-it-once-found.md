# The rule on secrets misses keys that it once found

**Found by** a model testing from outside.

**How it showed.** Ed25519 keys in JSON with escaped slashes were taken, as was an RSA key in short or padded lines. 0.5 refuses them.

**Cause.** `keyLine` needs 40 characters in a row, where 32 did, and within 200 of the header.

**Still open.** No fix has been tried. Take out escapes, quotes and blanks before the match.

**Test.** [The script](../../test/bugs/secrets-rule-misses-keys-that-it-once-found.sh).
