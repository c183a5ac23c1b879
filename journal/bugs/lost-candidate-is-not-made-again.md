# Lost candidate is not made again

**Found by** a model testing 065f5527 from outside.

**How it showed.** After a loss of packs, `mend` could not put back a candidate, which only the server had. No one could delete it, and its change never landed.

**Cause.** A candidate was replaced only if its ref was absent.

**Fix.** A candidate that needs a lost pack counts as gone. It is made again once the branch and the change can be read, and the old ref is then deleted.

**Test.** `TestACandidateWhosePackIsLostIsMadeAgain`.

**Cost.** Each round reads the records of about 16 candidates, chosen at random, and those of their bases.
