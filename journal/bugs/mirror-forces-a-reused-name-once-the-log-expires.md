# The mirror forced a reused name once the ref log had expired

**Found by.** A model testing the fixes to the mirror from outside.

**How it showed.** A branch went out and expired here, and its name was used again. The mirror held it while the log lasted, and then forced the last copy of
the first work off the old server.

**Cause.** An empty log was taken for evidence that someone here had replaced that tip.

**Fix.** Only an entry is evidence.

**Cost.** With the log off or expired, a force-push here is held and named, and does not go out.

**Test.** `mirror-sends-a-change-once.txtar`.
