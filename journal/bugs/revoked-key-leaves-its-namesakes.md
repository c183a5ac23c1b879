# To revoke a key left the rest of its file, in silence

**Found by** a model testing from outside.

**How it showed.** `key add` made `alice` and `alice-2` of one file. `key revoke alice` ended the first, and said nothing of the second.

**Cause.** Each key is a credential of its own, and nothing records the file that it came from.

**Fix.** The command names each key with that name and a number. It does not revoke them, since they may be someone else's.

**Cost.** One listing of the keys.

**Test.** `ssh-keys.txtar`.
