# In version 0, a `--deepen` corrupted the clone if another branch went meanwhile

**How it showed.** A shallow clone ran `git fetch --deepen=1 origin main` over HTTP, and another of its branches was
deleted between two of its requests. The fetch succeeded, and from then on `git log --all` and `git fsck` failed. Git's
own server (2.39) has the same flaw.

**Cause.** Which shallow commits move depends on what the refs reach, and each request worked that out anew. The client
goes by the first answer, and the pack was planned from the last.

**Fix.** The first request leaves a note of its boundary in the index. Each later one renews the note, and is refused if
any note names another boundary, or if Git's note is gone. At first the last request took its note away, so that a
refused fetch could be run again at once. But curl sends a request twice if its connection dies, and the second then
went by no note, or by a like fetch's. Over SSH, a fetch that plans again is checked too. To move only the commits that
the wants reach would be wrong, since Git wants only the branches that have moved.

**Cost.** A write and a read of the index in each round of a `--deepen`, `--unshallow` or `--shallow-exclude` in version
0 over HTTP, which now needs a quorum of it, unless the wants reach the whole boundary. If like requests of one user
straddle a change, even one that has ended or was refused, that request is refused, and is told so.
[A later fix](stalled-deepen-taken-for-another.md) says for how long.

**Since.** The notes and their tests are gone: `--deepen` [depends on the request alone](../deepening.md).
