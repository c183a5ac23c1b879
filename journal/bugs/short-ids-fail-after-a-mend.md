# Short ids failed after a mend from a clone

**Who found it.** A model testing from outside.

**How it showed.** `coppice mend` and `fsck` passed, and yet every short id got status 500 until the grace period was over.
After a recovery, a fetch by id likewise failed if its search met a severed line.

**Cause.** Each search opened the whole of lines that are sound only in part.

**Fix.** They all open [the sound part](../sound-parts.md).

**Tests.** `TestEveryKindOfReadWorksAfterAMendFromAClone`, `TestEveryKindOfReadWorksAfterARecovery`, and the fault checker's `disasters-grace`.
