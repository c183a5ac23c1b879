# A mirror never brings a file that came late

**Found by** a model testing from outside.

**How it showed.** One round named a file in Git LFS as missing, and its author then sent it to the old server. The next round said that it was in step, and neither brought nor named it.

**Cause.** A tip is settled once its files were copied or named, and nothing keeps what was missing.

**Fix.** Each missing file gets a note among the agreements, before its ref moves. A mirror asks for those at its start and then once a minute, in both directions, and names those that are still missing. A note on the ref would have had each run walk all its history.

**Cost.** A file that never comes is named for good. One that 0.5 named has no note, nor has one of a mirror whose token is only for some refs: the guide's last import names those.

**Test.** `mirror-brings-late-files.txtar`.
