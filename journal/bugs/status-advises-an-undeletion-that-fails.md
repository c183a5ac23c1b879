# Status advised an undeletion that could not work

**Found by** a model that read the code.

**How it showed.** For a deleted repository with lost packs, `status` advised `repo undelete`. That is refused if the name is taken, and brings back another repository if a later one was deleted too.

**Cause and fix.** The advice did not look at the name. Each case now has its own. That costs nothing.

**Test.** `TestStatusAdvisesAnUndeletionOnlyAsItWouldWork`.
