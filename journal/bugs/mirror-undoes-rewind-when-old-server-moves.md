# A mirror undid a rewind when the other side moved too

**How it showed.** A model testing 065f5527 from outside found it. A commit was forced off a branch here, and the old server then gained one on top of it. The mirror brought both in.

**Cause.** When both sides had moved, ancestry alone decided.

**Fix.** A ref is held if one side is behind its agreed tip and the other is ahead of it.

**Cost.** Such a ref waits for a person.

**Test.** `mirror-sends-a-change-once.txtar`.
