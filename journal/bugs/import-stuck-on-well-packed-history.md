# A well-packed history could never be imported

**How it showed.** A model testing 065f5527 from outside found it. Its pack expanded too far.

**Cause.** The refused pack was sent again unchanged.

**Fix.** After a refusal for size, any branch goes in steps, which are halved. A single commit, a tag or a forced branch goes without deltas.

**Cost.** A wasted upload for each halving.

**Test.** `import-repacks-what-is-refused.txtar`.
