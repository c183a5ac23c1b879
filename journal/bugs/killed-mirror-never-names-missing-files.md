# A killed mirror never named its missing files

**How it showed.** A model testing the fixes since 065f5527 from outside found it. The second run said "in step", and neither had named them. Past 20 files, a report pointed to a `--json` run that listed none.

**Cause.** The names waited for the end of the round, when the refs had moved. No later round walks that history.

**Fix.** Each is named on standard error before any ref moves.

**Cost.** The first 20 are named twice.

**Test.** `mirror-names-missing-files-at-once.txtar`.
