# A mirror stuck at an edit of a file of over 128 MiB

**How it showed.** A model testing 065f5527 from outside found it. The node refused the delta in every round.

**Cause.** The refused pack was sent again unchanged.

**Fix.** As for [a well-packed history](import-stuck-on-well-packed-history.md).

**Cost.** A wasted upload for each halving.

**Test.** `import-repacks-what-is-refused.txtar` takes the same path, for another refusal.
