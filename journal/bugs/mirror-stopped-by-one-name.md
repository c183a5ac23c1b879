# One refused name stopped a whole mirror

**How it showed.** A model testing 065f5527 from outside found it. `--push` chose a branch whose name was not UTF-8.

**Cause.** The mirror asked for that ref's log, and the refusal ended the round.

**Fix.** An absent ref's log is read only if it has an agreement, which such a name never has.

**Cost.** None.

**Test.** `mirror-names-a-refused-name.txtar`.
