# A new private key passes behind an old one

**Found by** a model testing from outside. Release 0.5 does not have it.

**How it showed.** A file had an OpenPGP key from before the rule. It was exported again with a second key in the same block, and `--secrets` took it.

**Cause.** To let an old key be reformatted, a key was known by its first 512 letters.

**Fix.** It is known by all of its base64, up to its last line. Only one with no last line within 1 MiB goes by its beginning.

**Cost.** An old key whose lines are cut to another width more often counts as new.

**Test.** `TestAKeyThatFollowsAnOldOneInItsBlockIsNew`.
