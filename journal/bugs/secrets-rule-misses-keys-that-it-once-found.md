# The rule on secrets misses keys that it once found

**Found by** a model testing from outside.

**How it showed.** Ed25519 keys in JSON with escaped slashes were taken, as was an RSA key in short or padded lines. 0.5 refuses them.

**Cause.** `keyLine` needs 40 characters in a row, where 32 did, and within 200 of the header.

**Fix.** A plain scan, `keyEssence`, finds a key's lines after escapes are taken out. The test is `TestAKeyIsFoundHoweverItsLinesAreCut`.
