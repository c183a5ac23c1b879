# In version 0, a `--deepen` that stands still can be taken for a later one

This bug is open.

**How it showed.** A shallow clone's `--deepen` over HTTP was held for 10 minutes between two requests. Meanwhile a branch was
deleted, and then the same user ran the same fetch in an identical clone. The first fetch succeeded, and `git log --all` failed.

**Cause.** Its [note](bug-deepen-race-corrupts-clone.md) had expired, and it went by the later fetch's. The requests of the two are
the same, byte for byte. A client that does not name itself as Git needs no later fetch: with no note, it is taken for a library that
asks for its pack at once.

**What was tried.** Notes are now renewed in each round, and Git is refused if it has none, which leaves only this. Notes that last
longer would refuse honest fetches for as long, and a longer pause would outlast them too. A pack that fits every boundary would send
history that was dropped.

**Test.** `TestAStalledDeepenInVersion0IsNotTakenForALaterOne` in `internal/service/fetch`, which is expected to fail.
