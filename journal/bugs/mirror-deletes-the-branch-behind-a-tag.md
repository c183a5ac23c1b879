# A mirror deleted the branch behind a symbolic tag

**How it showed.** A model testing 18740ce7 from outside found it. It took a server of protocol version 0.

**Cause.** A tag was suspected of being an alias only of other tags.

**Fix.** Any ref with the same tip counts.

**Cost.** On such a server, a branch with a lightweight tag at its tip is not forced or deleted.

**Test.** `mirror-spares-aliases.txtar`.
