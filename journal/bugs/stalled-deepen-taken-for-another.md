# In version 0, a `--deepen` that stood still was taken for a later one

**How it showed.** A shallow clone's `--deepen` over HTTP was held for 10 minutes between two requests. Meanwhile a branch was
deleted, and then the same user ran the same fetch in an identical clone. The first fetch succeeded, and `git log --all` failed.

**Cause.** Its [note](deepen-race-corrupts-clone.md) had expired, and it went by the later fetch's.

**Fix.** The last requests of the two are the same, byte for byte, and the deleted history may be gone. So either both are
refused, or one clone is broken. A note now lasts for ever if its boundary lifts a commit that the wants do not reach, or
lifts any under `--shallow-exclude`. No other can break a clone. A fetch whose wants reach its whole boundary needs no note, so a
clone of one branch is no longer refused for a pause, or for want of the index.

**Cost.** A request whose boundary has moved is refused in version 0 over HTTP until its wants, its boundary or its depth
differ. That was 10 minutes. Each different request of that kind leaves an entry in the index for good.

**Since.** The notes and their tests are gone: `--deepen` [depends on the request alone](../deepening.md).
