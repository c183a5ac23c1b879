# `mend` from a clone could page through the pins for ever

**Who found it.** A model running `mend-backup.txtar`.

**How it showed.** `coppice mend` never ended, and kept a core busy.

**Cause.** The cursor of the list of pins was a pin's key, which ends in raw bytes. JSON replaced those that are not UTF-8. If the result sorted before the key, the same page came again.

**Fix.** The cursor is in hexadecimal.

**Cost.** None.

**Test.** Each test that calls `mendPinsFrom`, and `mend-backup.txtar`.
