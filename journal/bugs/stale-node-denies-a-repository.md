# A node that was cut off said that a repository did not exist

**How it showed.** The outside check, with seed 604, broke `obeyed`. Three nodes heard of a deletion, were cut off, and answered 404 after the undeletion.

**Cause.** A node caught up before that answer only for an administrator, since any other token is newer than its repository's name. Renames and undeletions made that false.

**Fix.** It catches up for anyone, or answers 503. It does the same for "not yours", which must look alike, and may be as stale.

**Test.** `repo-unknown-to-a-minority.txtar`.

**The same run broke `announced`.** A webhook was first told, truly, of a push from a moment before it was added. No promise forbids that, so the rule now lets that one push come first.
