# A create-only lease moved a branch that the push was not shown

**How it showed.** Two agents pushed with `--force-with-lease=claims/task:` under an unlisted prefix, and both were told
that they had made the branch.

**Cause.** The lease and a plain push to a branch that it was not shown both send a zero old id, and any fast-forward
was let through.

**Fix.** Such a push lands only if the caller pushed the branch last, and its tip is the branch's own commit, which
neither trunk nor another branch has. [That case](lease-on-own-work.md) stays in doubt.

**Cost.** Any other fast-forward of a branch that was not shown is refused once. Those that land cost one more read of
the index.
`coppice import` moves existing refs through the `/~` URL, so that it is not refused.

**Test.** `test/scenarios/testdata/create-only-lease.txtar`, and `import-catches-up.txtar` beside it.

**Found by** the review of bd82da2.
