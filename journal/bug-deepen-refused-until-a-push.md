# In version 0 over HTTP, a refused `--deepen` stays refused until its branch moves

This bug is open.

**How it showed.** A branch was deleted between two requests of a `--deepen`, which was rightly refused. The same command was then refused again, though
nothing had moved since. Git before 2.26 speaks version 0 unless it is told otherwise.

**Cause.** [The first fetch may only be standing still](bug-stalled-deepen-taken-for-another.md), and its last request would be the same as the second's, byte for byte.

**Fix.** None is possible. The two need different packs, so to answer that request may break a clone. Notes that expired, or that the last request took away,
[were tried](bug-deepen-race-corrupts-clone.md), and each let a clone be broken.

**Cost.** None. Version 2, SSH and another depth all work.

**Test.** `TestARefusedDeepenInVersion0CanBeRunAgainThoughNothingMoves` in `internal/service/fetch`, which is expected to fail.
